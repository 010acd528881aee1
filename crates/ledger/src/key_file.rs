//! The ledger's seed on disk.

use std::{io, path::Path};

use anyhow::Context;
use hex::FromHex;
use sablewire_proto::crypto::{Keys, Seed};
use sablewire_store::files::{create_private_directory, create_private_file, get_parent_directory};

use crate::{LedgerError, config::read_text};

pub fn read_keys(path: &Path) -> Result<Keys, LedgerError> {
    let seed = Seed::from_hex(read_text(path)?.trim());
    Ok(Keys::from_seed(&seed.map_err(|_| LedgerError::in_file(path, "expected 64 hexadecimal digits"))?))
}

/// Creates the file with a random seed and mode 0600 if it does not exist.
pub fn load_or_create_keys(path: &Path) -> Result<Keys, LedgerError> {
    if !path.exists() {
        create_key_file(path).with_context(|| format!("cannot create key_file {}", path.display()))?;
    }
    read_keys(path)
}

fn create_key_file(path: &Path) -> io::Result<()> {
    create_private_directory(&get_parent_directory(path)?)?;
    let line = hex::encode(rand::random::<Seed>()) + "\n";
    create_private_file(path, line.as_bytes()).map(drop)
}
