//! Decodes the entries of released formats whose encoding has changed since.

pub(in crate::storage) mod format1;
pub(in crate::storage) mod format2;
