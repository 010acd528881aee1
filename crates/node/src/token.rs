//! API bearer tokens. They are derived from the seed, so they stay valid after the loss of the data directory.

use sablewire_proto::crypto::Seed;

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

/// `token_generation` is the configuration's `api.token_generation`.
pub fn derive_token(seed: &Seed, scope: Scope, token_generation: u32) -> String {
    let mut hasher = blake3::Hasher::new_derive_key("sablewire 1 API token");
    hasher.update(seed).update(&token_generation.to_le_bytes()).update(scope.name().as_bytes());
    hex::encode(hasher.finalize().as_bytes())
}
