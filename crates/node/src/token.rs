//! API bearer tokens. They are derived from the seed, so they stay valid after the loss of the data directory.

use std::{
    fs::{File, OpenOptions},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use anyhow::Context;
use sablewire_proto::crypto::Seed;
use sablewire_store::files::replace_private_file;

use crate::frame::{encode_frame, read_frame};

/// Holds the highest generation that the node has used, unless that is 0.
const GENERATION_FILE_NAME: &str = "token-generation";

/// Each scope includes the ones before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    ReadOnly,
    /// Also creates, settles and cancels invoices.
    Invoice,
    /// Also spends funds and changes settings.
    Admin,
}

impl Scope {
    pub const ALL: [Self; 3] = [Self::ReadOnly, Self::Invoice, Self::Admin];

    pub fn name(self) -> &'static str {
        match self {
            Self::ReadOnly => "readonly",
            Self::Invoice => "invoice",
            Self::Admin => "admin",
        }
    }
}

/// A new node's `token_generation` is the configuration's `api.token_generation`.
pub fn derive_token(seed: &Seed, scope: Scope, token_generation: u32) -> String {
    let mut hasher = blake3::Hasher::new_derive_key("sablewire 1 API token");
    hasher.update(seed).update(&token_generation.to_le_bytes()).update(scope.name().as_bytes());
    hex::encode(hasher.finalize().as_bytes())
}

pub fn get_token_path(data_directory: &Path, scope: Scope) -> PathBuf {
    data_directory.join(format!("{}.token", scope.name()))
}

/// Returns 0 if the file is missing or damaged, so that the configured generation applies.
pub(crate) fn read_generation(data_directory: &Path) -> u32 {
    File::open(data_directory.join(GENERATION_FILE_NAME)).and_then(|mut file| read_frame(&mut file)).unwrap_or(0)
}

/// Durably revokes the generations below `token_generation`, and returns the lowest that is not revoked.
pub(crate) fn raise_generation(data_directory: &Path, token_generation: u32) -> io::Result<u32> {
    let stored_generation = read_generation(data_directory);
    if token_generation > stored_generation {
        replace_private_file(&data_directory.join(GENERATION_FILE_NAME), &encode_frame(&token_generation))?;
    }
    Ok(token_generation.max(stored_generation))
}

fn get_generation_marker_path(seed_file: &Path) -> PathBuf {
    let mut path = seed_file.as_os_str().to_owned();
    path.push(".token-generation");
    path.into()
}

/// Stores the configuration file's `api.token_generation` beside `seed_file`, where it shows a raise after a loss of the data
/// directory.
pub(crate) fn write_generation_marker(seed_file: &Path, configured_generation: u32) -> io::Result<()> {
    replace_private_file(&get_generation_marker_path(seed_file), &encode_frame(&configured_generation))
}

pub(crate) fn read_generation_marker(seed_file: &Path) -> Option<u32> {
    read_frame(&mut File::open(get_generation_marker_path(seed_file)).ok()?).ok()
}

/// Writes each token to its file in `data_directory`.
pub(crate) fn write_token_files(seed: &Seed, token_generation: u32, data_directory: &Path) -> anyhow::Result<()> {
    Scope::ALL.into_iter().try_for_each(|scope| {
        let path = get_token_path(data_directory, scope);
        // All tokens have one length, so a reader never sees an empty file during a restart.
        let file = OpenOptions::new().write(true).create(true).truncate(false).mode(0o600).open(&path);
        file.and_then(|mut file| file.write_all(derive_token(seed, scope, token_generation).as_bytes()))
            .with_context(|| format!("cannot write the token file {}", path.display()))
    })
}

pub(crate) struct TokenVerifier {
    /// `blake3::Hash` compares in constant time.
    hashes: [(Scope, blake3::Hash); 3],
}

impl TokenVerifier {
    pub fn new(seed: &Seed, token_generation: u32) -> Self {
        Self {
            hashes: Scope::ALL
                .map(|scope| (scope, blake3::hash(derive_token(seed, scope, token_generation).as_bytes()))),
        }
    }

    pub fn find_scope(&self, token: &str) -> Option<Scope> {
        let actual = blake3::hash(token.as_bytes());
        self.hashes.iter().find(|(_, expected)| *expected == actual).map(|(scope, _)| *scope)
    }
}
