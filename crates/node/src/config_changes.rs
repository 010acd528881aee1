//! The differences between two configurations, key by key.

use std::collections::BTreeMap;

use anyhow::Context;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;

/// The new value of each dotted key. It is `null` for a key that is unset.
pub type Changes = BTreeMap<String, Value>;

pub fn list_changes<T: Serialize>(old: &T, new: &T) -> serde_json::Result<Changes> {
    Ok(compare_values("", &serde_json::to_value(old)?, &serde_json::to_value(new)?))
}

fn compare_values(key: &str, old: &Value, new: &Value) -> Changes {
    match (old, new) {
        _ if old == new => Changes::new(),
        (Value::Object(old_fields), Value::Object(new_fields)) => {
            let names = old_fields.keys().chain(new_fields.keys().filter(|name| !old_fields.contains_key(*name)));
            names.flat_map(|name| compare_values(&format!("{key}.{name}"), &old[name], &new[name])).collect()
        }
        _ => [(key.trim_start_matches('.').to_owned(), new.clone())].into(),
    }
}

/// Returns the value of the dotted `key`, which is `null` if it is unset.
pub fn get_value<'a>(root: &'a Value, key: &str) -> &'a Value {
    key.split('.').fold(root, |table, name| &table[name])
}

pub fn apply_changes<T: Serialize + DeserializeOwned>(old: &T, changes: &Changes) -> anyhow::Result<T> {
    let mut root = serde_json::to_value(old)?;
    for (key, value) in changes {
        let mut names = key.split('.');
        let name = names.next_back().expect("a split has at least one part");
        let table = names.try_fold(&mut root, |table, name| table.get_mut(name)).and_then(Value::as_object_mut);
        let table = table.with_context(|| format!("unknown key {key}"))?;
        if value.is_null() {
            table.remove(name);
        } else {
            table.insert(name.to_owned(), value.clone());
        }
    }
    Ok(serde_path_to_error::deserialize(root)?)
}
