//! The ledger's seed on disk.

use std::{
    fs::File,
    io::{self, Write},
    path::{self, Path},
};

use anyhow::Context;
use hex::FromHex;
use sablewire_proto::crypto::{Keys, Seed};
use tempfile::NamedTempFile;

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
    let directory = path::absolute(path)?.with_file_name("");
    sablewire_store::create_private_directory(&directory)?;
    let mut file = NamedTempFile::new_in(&directory)?;
    writeln!(file, "{}", hex::encode(rand::random::<Seed>()))?;
    file.as_file().sync_all()?;
    file.persist_noclobber(path)?;
    File::open(directory)?.sync_all()
}
