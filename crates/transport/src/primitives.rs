//! Supplies `snow` with the primitives of `aws-lc-rs`.

use aws_lc_rs::{aead, agreement, digest};
use rand::{TryRngCore, rngs::OsRng};
use snow::{
    Error,
    params::{CipherChoice, DHChoice, HashChoice},
    resolvers::CryptoResolver,
    types::{Cipher, Dh, Hash, Random},
};

use crate::TAG_BYTES;

const KEY_BYTES: usize = 32;

const SIV_KEY_LABEL: &[u8] = b"sablewire aes-gcm-siv";

pub(crate) struct AwsLcResolver;

impl CryptoResolver for AwsLcResolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(SystemRandom))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        matches!(choice, DHChoice::Curve25519).then(|| Box::<X25519>::default() as _)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        matches!(choice, HashChoice::SHA256).then(|| Box::<Sha256>::default() as _)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        matches!(choice, CipherChoice::AESGCM).then(|| Box::<AesGcm>::default() as _)
    }
}

struct SystemRandom;

impl Random for SystemRandom {
    fn try_fill_bytes(&mut self, output: &mut [u8]) -> Result<(), Error> {
        OsRng.try_fill_bytes(output).map_err(|_| Error::Rng)
    }
}

#[derive(Default)]
struct X25519 {
    key: Option<agreement::PrivateKey>,
    private_bytes: [u8; KEY_BYTES],
    public_bytes: [u8; KEY_BYTES],
}

impl Dh for X25519 {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        KEY_BYTES
    }

    fn priv_len(&self) -> usize {
        KEY_BYTES
    }

    fn set(&mut self, private_bytes: &[u8]) {
        let key = agreement::PrivateKey::from_private_key(&agreement::X25519, private_bytes)
            .expect("any 32 bytes are an X25519 key");
        self.private_bytes.copy_from_slice(private_bytes);
        self.public_bytes.copy_from_slice(key.compute_public_key().expect("an X25519 key has a public key").as_ref());
        self.key = Some(key);
    }

    fn generate(&mut self, random: &mut dyn Random) -> Result<(), Error> {
        let mut private_bytes = [0; KEY_BYTES];
        random.try_fill_bytes(&mut private_bytes)?;
        self.set(&private_bytes);
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.public_bytes
    }

    fn privkey(&self) -> &[u8] {
        &self.private_bytes
    }

    fn dh(&self, remote_key: &[u8], output: &mut [u8]) -> Result<(), Error> {
        // `snow` passes buffers that are sized for the largest curve.
        let remote_key = agreement::UnparsedPublicKey::new(&agreement::X25519, &remote_key[..KEY_BYTES]);
        agreement::agree(self.key.as_ref().ok_or(Error::Dh)?, remote_key, Error::Dh, |secret| {
            output[..KEY_BYTES].copy_from_slice(secret);
            Ok(())
        })
    }
}

struct Sha256(digest::Context);

impl Default for Sha256 {
    fn default() -> Self {
        Self(digest::Context::new(&digest::SHA256))
    }
}

impl Hash for Sha256 {
    fn name(&self) -> &'static str {
        "SHA256"
    }

    fn block_len(&self) -> usize {
        digest::SHA256.block_len()
    }

    fn hash_len(&self) -> usize {
        digest::SHA256_OUTPUT_LEN
    }

    fn reset(&mut self) {
        *self = Self::default();
    }

    fn input(&mut self, data: &[u8]) {
        self.0.update(data);
    }

    fn result(&mut self, output: &mut [u8]) {
        output[..digest::SHA256_OUTPUT_LEN].copy_from_slice(std::mem::take(self).0.finish().as_ref());
    }
}

/// Uses AES-GCM-SIV from nonce 1 on, because a process that returns to a memory snapshot repeats its nonces. Nonce 0 covers
/// the handshake and the identities, which never differ under one key. It has AES-GCM, as in every wire version.
#[derive(Default)]
struct AesGcm {
    key: [u8; KEY_BYTES],
    siv_key: Option<aead::LessSafeKey>,
}

fn create_key(algorithm: &'static aead::Algorithm, key: &[u8]) -> aead::LessSafeKey {
    aead::LessSafeKey::new(aead::UnboundKey::new(algorithm, key).expect("any 32 bytes are an AES-256 key"))
}

impl AesGcm {
    fn use_key<R>(&self, nonce: u64, operation: impl FnOnce(&aead::LessSafeKey) -> R) -> R {
        let siv_key = self.siv_key.as_ref().expect("snow sets the key before it uses a cipher");
        if nonce == 0 { operation(&create_key(&aead::AES_256_GCM, &self.key)) } else { operation(siv_key) }
    }
}

/// Noise specifies 32 zero bits followed by the big-endian counter.
fn encode_nonce(counter: u64) -> aead::Nonce {
    let mut bytes = [0; aead::NONCE_LEN];
    bytes[4..].copy_from_slice(&counter.to_be_bytes());
    aead::Nonce::assume_unique_for_key(bytes)
}

impl Cipher for AesGcm {
    fn name(&self) -> &'static str {
        "AESGCM"
    }

    fn set(&mut self, key: &[u8; KEY_BYTES]) {
        let siv_key = digest::digest(&digest::SHA256, &[SIV_KEY_LABEL, key].concat());
        (self.key, self.siv_key) = (*key, Some(create_key(&aead::AES_256_GCM_SIV, siv_key.as_ref())));
    }

    fn encrypt(&self, nonce: u64, associated_data: &[u8], plaintext: &[u8], output: &mut [u8]) -> usize {
        let (body, remainder) = output.split_at_mut(plaintext.len());
        body.copy_from_slice(plaintext);
        let tag = self
            .use_key(nonce, |key| {
                key.seal_in_place_separate_tag(encode_nonce(nonce), aead::Aad::from(associated_data), body)
            })
            .expect("a Noise frame is within the AES-GCM length limit");
        remainder[..TAG_BYTES].copy_from_slice(tag.as_ref());
        plaintext.len() + TAG_BYTES
    }

    fn decrypt(
        &self,
        nonce: u64,
        associated_data: &[u8],
        ciphertext: &[u8],
        output: &mut [u8],
    ) -> Result<usize, Error> {
        let (body, tag) = ciphertext.split_last_chunk::<TAG_BYTES>().ok_or(Error::Decrypt)?;
        let output = output.get_mut(..body.len()).ok_or(Error::Decrypt)?;
        self.use_key(nonce, |key| {
            key.open_separate_gather(encode_nonce(nonce), aead::Aad::from(associated_data), body, tag, output)
        })
        .map_err(|_| Error::Decrypt)?;
        Ok(body.len())
    }
}
