//! Unique aliases for nodes whose own alias is absent, unusable or taken.

use foldhash::HashMap;
use sablewire_proto::graph::MAX_ALIAS_BYTES;

/// Leaves room for a suffix within the limit of an alias.
const MAX_BASE_ALIAS_BYTES: usize = MAX_ALIAS_BYTES - 16;

pub(crate) struct AliasAllocator {
    /// Each alias in use, in lower case, with the last suffix that was tried for it.
    last_suffixes: HashMap<String, u32>,
}

impl AliasAllocator {
    /// Also reserves the name that `faults.csv` uses for the ledger.
    pub fn new<'a>(reserved_aliases: impl IntoIterator<Item = &'a str>) -> Self {
        let aliases = reserved_aliases.into_iter().chain(["ledger"]);
        Self { last_suffixes: aliases.map(|alias| (alias.to_lowercase(), 1)).collect() }
    }

    /// Returns an alias that differs from all earlier ones in more than letter case, in amortized constant time.
    pub fn allocate_alias(&mut self, preferred_alias: &str, pubkey: &str) -> String {
        let mut base = sanitize_alias(preferred_alias);
        if base.is_empty() {
            // The prefix keeps a spreadsheet from reading a key as a number.
            base = sanitize_alias(&format!("node-{pubkey:.10}"));
        }
        let mut suffix = self.last_suffixes.get(&base.to_lowercase()).copied().unwrap_or(1);
        let mut alias = base.clone();
        while self.last_suffixes.contains_key(&alias.to_lowercase()) {
            suffix += 1;
            alias = format!("{base}-{suffix}");
        }
        self.last_suffixes.extend([(alias.to_lowercase(), 1), (base.to_lowercase(), suffix)]);
        alias
    }
}

/// Drops control characters and the separator of routes.
fn sanitize_alias(alias: &str) -> String {
    let characters = alias.char_indices().take_while(|(offset, _)| *offset < MAX_BASE_ALIAS_BYTES);
    let characters = characters.map(|(_, character)| character);
    characters.filter(|character| !character.is_control() && *character != '>').collect::<String>().trim().to_owned()
}
