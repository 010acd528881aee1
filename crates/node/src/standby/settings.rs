//! The part of the configuration that describes the node and not its machine.
//!
//! The node has one value for each such key, which the primary sends to the standby. A member's file changes that value only
//! by an *edit*: a difference between two versions of that file.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::PathBuf,
};

use anyhow::Context;
use sablewire_store::files;
use serde::{Deserialize, Serialize};

use super::messages::{SettingsMessage, SettingsReply};
use crate::{
    config::{HistoryConfig, NodeConfig, SwitchConfig},
    config_changes::{Changes, apply_changes, get_value, list_changes},
};

pub const FILE_NAME: &str = "inherited-settings.toml";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct NodeSettings {
    alias: String,
    switch: SwitchConfig,
    history: HistoryConfig,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct SettingsFile {
    /// The member to which `replaced` belongs, since a data directory can be copied to the other one.
    announced_address: Option<String>,
    /// A configuration file with this address is that of the other member, and not a version of `replaced`.
    partner_address: Option<String>,
    /// [`EffectiveConfig::deferred_differences`].
    deferred_differences_json: Option<String>,
    /// [`EffectiveConfig::unchecked_keys`].
    #[serde(default)]
    unchecked_keys: BTreeSet<String>,
    /// [`SettingsMessage::change_ids`].
    #[serde(default)]
    change_ids: BTreeMap<String, u32>,
    /// [`EffectiveConfig::partner_settings`].
    partner_settings: Option<NodeSettings>,
    /// The node's settings.
    inherited: NodeSettings,
    /// The configuration file, without the edits that `inherited` lacks.
    replaced: NodeSettings,
}

impl From<&NodeConfig> for NodeSettings {
    fn from(config: &NodeConfig) -> Self {
        Self { alias: config.alias.clone(), switch: config.switch.clone(), history: config.history }
    }
}

impl NodeSettings {
    fn encode_toml(&self) -> String {
        toml::to_string(self).expect("the settings were read from TOML")
    }

    /// Returns the values of `previous` for each limit that `self` lowers with an irreversible effect: a deletion of
    /// forwards or results, or a force-close.
    fn list_lowered_limits(&self, previous: &Self) -> serde_json::Result<Changes> {
        let mut raised = self.clone();
        let Self { switch, history, .. } = &mut raised;
        for (limit, previous_limit) in [
            (&mut history.max_size_mib, previous.history.max_size_mib),
            (&mut history.max_age_days, previous.history.max_age_days),
            (&mut switch.max_paid_results_mib, previous.switch.max_paid_results_mib),
            (&mut switch.max_unpaid_results_mib, previous.switch.max_unpaid_results_mib),
        ] {
            *limit = previous_limit.max(*limit);
        }
        // `None` stands for two timeouts, of which any other value may lower one.
        switch.max_stall_ticks =
            previous.switch.max_stall_ticks.map(|ticks| ticks.max(switch.max_stall_ticks.unwrap_or(0)));
        list_changes(self, &raised)
    }
}

/// Returns and logs the edits from `old` to `new` of the `keys` that the other member has changed.
fn list_conflicting_edits(
    old: &NodeSettings,
    new: &NodeSettings,
    keys: &BTreeSet<String>,
) -> serde_json::Result<Changes> {
    let mut edits = list_changes(old, new)?;
    edits.retain(|key, _| keys.contains(key));
    if !edits.is_empty() {
        tracing::warn!(keys = ?edits.keys(), "the files of both members have edits of these keys, and the other member's apply");
    }
    Ok(edits)
}

/// The configuration in effect, and its relation to the configuration file.
#[derive(Clone)]
pub struct EffectiveConfig {
    pub config: NodeConfig,
    /// Of the other member, as the primary last knew it.
    pub partner_address: Option<String>,
    /// Those of the other member's configuration file, as that member last reported them.
    partner_settings: Option<NodeSettings>,
    config_path: PathBuf,
    /// Those of the configuration file, without the edits that await a restart.
    own_settings: NodeSettings,
    /// See [`SettingsMessage::revision_id`].
    revision_id: u64,
    /// A standby's edits that lower an irreversible limit. Only the primary applies them.
    limit_edits: Changes,
    /// The last value of each key in a standby's replies to the current revision.
    sent_edits: Changes,
    /// The edits of the standby that the primary has applied, until a reply no longer has their keys.
    applied_edits: Changes,
    /// Another `announced_address` in the stored file, and its `replaced` values that differ from the configuration file. The
    /// first session tells whether this member has changed its address, or has a copy of the primary's data directory.
    deferred_differences: Option<(String, Changes)>,
    /// The keys that the other member has changed while this one's file was invalid.
    unchecked_keys: BTreeSet<String>,
    /// See [`SettingsMessage::change_ids`].
    change_ids: BTreeMap<String, u32>,
    /// The standby's newest [`SettingsReply::reload_id`]. The primary has that of the last reply that it has applied.
    reload_id: Option<u64>,
    /// What this process has last written.
    written_file: Option<SettingsFile>,
}

impl EffectiveConfig {
    /// `config` is that of the configuration file alone.
    pub fn new(config_path: PathBuf, config: NodeConfig) -> Self {
        let (limit_edits, sent_edits, deferred_differences, written_file) = Default::default();
        Self {
            own_settings: (&config).into(),
            config,
            config_path,
            revision_id: rand::random(),
            partner_address: None,
            partner_settings: None,
            reload_id: None,
            applied_edits: Changes::new(),
            unchecked_keys: BTreeSet::new(),
            change_ids: BTreeMap::new(),
            limit_edits,
            sent_edits,
            deferred_differences,
            written_file,
        }
    }

    /// Starts to use the node's stored settings, with this member's edits.
    pub fn apply_inherited_settings(&mut self, is_takeover: bool) -> anyhow::Result<()> {
        // A directory that can take over is no copy of the primary's.
        if let Some((_, previous_values)) = self.deferred_differences.take().filter(|_| is_takeover)
            && let Some(file) = self.read_file(&self.own_settings)?
        {
            self.write_file(file.inherited, apply_changes(&file.replaced, &previous_values)?)?;
        }
        let settings = self.read_inherited_settings(&self.own_settings)?;
        let keys = Vec::from_iter(list_changes(&self.own_settings, &settings)?.into_keys());
        if !keys.is_empty() {
            tracing::warn!(path = ?self.get_path(), ?keys, "using values of the previous primary");
        }
        if let Some(file) = self.read_file(&self.own_settings)? {
            (self.change_ids, self.partner_settings) = (file.change_ids, file.partner_settings);
            self.renew_change_ids(list_changes(&file.inherited, &settings)?);
        }
        (self.config, self.revision_id) = (self.build_config(settings)?, rand::random());
        Ok(())
    }

    /// Returns the configuration at a start from a data directory whose stored settings are `text`.
    pub fn predict_config(&self, text: &str) -> anyhow::Result<NodeConfig> {
        let file = self.parse_file(text, &self.own_settings)?;
        self.build_config(self.apply_file_edits(file, &self.own_settings)?)
    }

    /// Applies the reloadable edits in `file_config`, and returns the keys of the others. An error changes nothing.
    pub fn reload_settings(&mut self, file_config: &NodeConfig) -> anyhow::Result<Vec<String>> {
        let (file_settings, current) = (NodeSettings::from(file_config), NodeSettings::from(&self.config));
        let requested = self.read_inherited_settings(&file_settings)?;
        let mut retained_values = requested.list_lowered_limits(&current)?;
        retained_values
            .extend((requested.alias != current.alias).then(|| ("alias".into(), current.alias.clone().into())));
        let settings = apply_changes(&requested, &retained_values)?;
        let revision_id = if settings == current { self.revision_id } else { rand::random() };

        // These keys must still be edits at the restart.
        let mut previous_values = list_changes(&file_settings, &self.own_settings)?;
        previous_values.retain(|key, _| retained_values.contains_key(key));
        retained_values.extend(previous_values);
        let own_settings = apply_changes(&file_settings, &retained_values)?;
        (self.config, self.own_settings, self.revision_id) = (self.build_config(settings)?, own_settings, revision_id);
        let changes = list_changes(&current, &(&self.config).into())?;
        self.applied_edits.retain(|key, _| !changes.contains_key(key));
        self.unchecked_keys.clear();
        self.renew_change_ids(changes);
        Ok(retained_values.into_keys().collect())
    }

    fn renew_change_ids(&mut self, changes: Changes) {
        self.change_ids.extend(changes.into_keys().map(|key| (key, rand::random())));
    }

    pub fn encode_settings(&self, token_generation: u32) -> SettingsMessage {
        let toml = NodeSettings::from(&self.config).encode_toml();
        let echoed_keys = self.applied_edits.keys().cloned().collect();
        SettingsMessage {
            revision_id: self.revision_id,
            token_generation,
            toml,
            file_toml: self.own_settings.encode_toml(),
            echoed_keys,
            applied_reload_id: self.reload_id,
            change_ids: self.change_ids.clone(),
        }
    }

    /// Stores the primary's settings. Call it once no standby can take over without them.
    pub fn store_settings(&mut self) -> anyhow::Result<()> {
        self.write_file((&self.config).into(), self.own_settings.clone())
    }

    pub fn clear_partner_settings(&mut self) {
        self.partner_settings = None;
    }

    pub fn has_stored_settings(&self) -> bool {
        self.get_path().exists()
    }

    /// Returns whether `reply` shows that the standby has stored the primary's own newest edits.
    pub fn is_answered_by(&self, reply: &SettingsReply) -> bool {
        reply.revision_id == self.revision_id
    }

    /// Applies the standby's edits at the primary, and returns the keys that they have changed. An irreversible limit falls
    /// only if the files of both members agree, because one file may have been truncated or created anew.
    pub fn apply_standby_edits(&mut self, reply: &SettingsReply) -> anyhow::Result<Vec<String>> {
        self.partner_settings = toml::from_str(&reply.file_toml).ok();
        if !self.is_answered_by(reply) {
            return Ok(Vec::new());
        }
        self.reload_id = reply.reload_id;
        let (mut edits, current) =
            (serde_json::from_str::<Changes>(&reply.edits_json)?, NodeSettings::from(&self.config));
        let requested = apply_changes(&current, &edits)?;
        let unconfirmed_limits = requested.list_lowered_limits(&self.own_settings)?;
        for key in requested.list_lowered_limits(&current)?.keys().filter(|key| unconfirmed_limits.contains_key(*key)) {
            tracing::warn!("the standby's lower {key} applies only once both members have restarted with it");
            edits.remove(key);
        }
        let settings = apply_changes(&current, &edits)?;
        let changes = list_changes(&current, &settings)?;
        self.config = self.build_config(settings)?;
        self.discard_conflicting_edits(changes.keys().cloned().collect())?;
        self.applied_edits.retain(|key, _| edits.contains_key(key));
        self.applied_edits.extend(changes.clone());
        Ok(changes.into_keys().collect())
    }

    /// Call it at the start of a session. Differences from the file of the member at `primary_address` are not edits.
    pub fn discard_differences_from(&mut self, primary_address: &str) {
        self.deferred_differences.take_if(|(address, _)| address == primary_address);
    }

    /// Stores the settings of `message` at the standby, or keeps the stored ones without it. Returns the edits that they lack.
    /// If `is_new_revision`, a key that the primary has changed is no longer an edit.
    pub fn follow_settings(
        &mut self,
        message: Option<&SettingsMessage>,
        is_new_revision: bool,
    ) -> anyhow::Result<Changes> {
        // The primary's settings replace a damaged file.
        let mut stored_file = self.read_file(&self.own_settings).ok().flatten();
        if let (Some(SettingsFile { deferred_differences_json: Some(json), .. }), None) =
            (&stored_file, &self.written_file)
        {
            self.deferred_differences = serde_json::from_str(json).ok();
        }
        if let Some(SettingsFile { announced_address: Some(address), replaced, .. }) = &mut stored_file
            && *address != self.config.get_announced_address()
        {
            let previous_values = list_changes(&self.own_settings, replaced)?;
            if !previous_values.is_empty() {
                tracing::warn!(
                    keys = ?previous_values.keys(),
                    "these keys differ from the file of {address}, and apply once this member takes over, or joins a primary with another address"
                );
            }
            self.deferred_differences = Some((address.clone(), previous_values));
            replaced.clone_from(&self.own_settings);
        }
        let inherited: NodeSettings = match (message, &stored_file) {
            (Some(message), _) => {
                toml::from_str(&message.toml).context("this release cannot read the primary's settings")?
            }
            (None, Some(file)) => file.inherited.clone(),
            (None, None) => return Ok(Changes::new()),
        };
        let mut edits = self.limit_edits.clone();
        if is_new_revision {
            self.sent_edits.clear();
        }
        if let Some(file) = &mut stored_file {
            let mut changed_keys = BTreeSet::new();
            if let Some(message) = message {
                // These values come from an earlier version of this member's file, whichever process has sent them.
                let mut echoed_values = list_changes(&file.inherited, &inherited)?;
                echoed_values.retain(|key, _| message.echoed_keys.contains(key));
                file.inherited = apply_changes(&file.inherited, &echoed_values)?;
                file.replaced = apply_changes(&file.replaced, &echoed_values)?;
                if is_new_revision {
                    let new_ids = message.change_ids.iter().filter(|(key, id)| file.change_ids.get(*key) != Some(id));
                    changed_keys.extend(new_ids.map(|(key, _)| key.clone()));
                    changed_keys.extend(list_changes(&file.inherited, &inherited)?.into_keys());
                }
                self.update_replaced_values(file, &inherited, is_new_revision.then(|| changed_keys.clone()))?;
            }
            self.change_ids.clone_from(&file.change_ids);
            self.partner_settings.clone_from(&file.partner_settings);
            edits.extend(list_changes(&file.replaced, &self.own_settings)?);
            let values = serde_json::to_value(&inherited)?;
            for (key, value) in changed_keys.iter().map(|key| (key, get_value(&values, key))) {
                if edits.remove(key).is_some_and(|own_value| own_value != *value) {
                    tracing::warn!("both members have edited {key}, and the primary's value {value} applies");
                }
            }
        }
        if let Some(message) = message {
            self.change_ids.clone_from(&message.change_ids);
            self.partner_settings = toml::from_str(&message.file_toml).ok();
        }
        let requested = apply_changes(&inherited, &edits)?;
        let lowered_limits = requested.list_lowered_limits(&inherited)?;
        let config = self.build_config(apply_changes(&requested, &lowered_limits)?).or_else(|error| {
            tracing::error!(keys = ?edits.keys(), "ignoring the edits of the configuration file: {error:#}");
            edits.clear();
            self.build_config(inherited.clone())
        })?;
        let pending_edits = list_changes(&inherited, &(&config).into())?;

        let previous_settings = stored_file.as_ref().map_or(&self.own_settings, |file| &file.replaced);
        let mut previous_values = list_changes(&self.own_settings, previous_settings)?;
        previous_values.retain(|key, _| pending_edits.contains_key(key));
        self.written_file.take_if(|_| stored_file.is_none());
        self.write_file(inherited, apply_changes(&self.own_settings, &previous_values)?)?;
        edits.retain(|key, _| lowered_limits.contains_key(key));
        (self.config, self.limit_edits) = (config, edits);
        Ok(pending_edits)
    }

    /// Call it at the standby after a reload. `previous` is the state before it.
    pub fn renew_reload_id(&mut self, previous: &Self) {
        if self.revision_id != previous.revision_id {
            self.reload_id = Some(rand::random());
        }
    }

    /// Returns whether the primary had applied the standby's last reload when it sent `message`.
    pub fn is_reload_applied(&self, message: &SettingsMessage) -> bool {
        self.reload_id.is_none() || self.reload_id == message.applied_reload_id
    }

    /// `edits` are those of [`Self::follow_settings`] for `message`.
    pub fn encode_reply(
        &mut self,
        message: &SettingsMessage,
        mut edits: Changes,
        token_generation: u32,
    ) -> SettingsReply {
        // The primary may have applied a reverted edit after it sent `message`.
        let [own_values, effective_values] = [&self.own_settings, &(&self.config).into()]
            .map(|settings| serde_json::to_value(settings).expect("the keys are strings"));
        for (key, sent_value) in &self.sent_edits {
            let value = get_value(&own_values, key);
            if value != sent_value && value == get_value(&effective_values, key) {
                edits.insert(key.clone(), value.clone());
            }
        }
        edits.extend(self.limit_edits.clone());
        self.sent_edits.extend(edits.clone());
        let edits_json = serde_json::to_string(&edits).expect("the keys are strings");
        SettingsReply {
            revision_id: message.revision_id,
            token_generation,
            edits_json,
            file_toml: self.own_settings.encode_toml(),
            reload_id: self.reload_id,
        }
    }

    /// Adjusts `file.replaced` for the primary's message with `inherited`. Only a new revision has `changed_keys`.
    fn update_replaced_values(
        &mut self,
        file: &mut SettingsFile,
        inherited: &NodeSettings,
        changed_keys: Option<BTreeSet<String>>,
    ) -> anyhow::Result<()> {
        if let Some((_, previous_values)) = self.deferred_differences.take() {
            file.replaced = apply_changes(&file.replaced, &previous_values)?;
        }
        let values = if let Some(keys) = changed_keys {
            self.discard_conflicting_edits(keys)?
        } else {
            // These values come from an earlier version of this member's file, so a difference from them is an edit.
            let mut applied_edits = list_changes(&file.inherited, inherited)?;
            applied_edits.retain(|key, _| self.sent_edits.contains_key(key));
            applied_edits
        };
        file.replaced = apply_changes(&file.replaced, &values)?;
        Ok(())
    }

    /// Adds to `own_settings` the edits that await a reload, of the `keys` that the other member has changed, and returns them.
    /// They are older than that change, so a later reload or restart must not apply them.
    fn discard_conflicting_edits(&mut self, keys: BTreeSet<String>) -> anyhow::Result<Changes> {
        self.unchecked_keys.extend(keys);
        let Ok(file_config) = NodeConfig::load(&self.config_path) else { return Ok(Changes::new()) };
        let keys = std::mem::take(&mut self.unchecked_keys);
        let edits = list_conflicting_edits(&self.own_settings, &(&file_config).into(), &keys)?;
        self.own_settings = apply_changes(&self.own_settings, &edits)?;
        Ok(edits)
    }

    /// Returns the stored settings with the edits of `file_settings`.
    fn read_inherited_settings(&self, file_settings: &NodeSettings) -> anyhow::Result<NodeSettings> {
        let file = self.read_file(file_settings)?;
        file.map_or_else(|| Ok(file_settings.clone()), |file| self.apply_file_edits(file, file_settings))
    }

    fn apply_file_edits(&self, file: SettingsFile, file_settings: &NodeSettings) -> anyhow::Result<NodeSettings> {
        let SettingsFile { inherited, replaced, partner_address, partner_settings, .. } = file;
        let is_partner = partner_address == Some(self.config.get_announced_address());
        let previous = if is_partner { partner_settings.as_ref().unwrap_or(&self.own_settings) } else { &replaced };
        apply_changes(&inherited, &list_changes(previous, file_settings)?)
    }

    fn build_config(&self, NodeSettings { alias, switch, history }: NodeSettings) -> anyhow::Result<NodeConfig> {
        let config = NodeConfig { alias, switch, history, ..self.config.clone() };
        config.validate().with_context(|| format!("together with the values in {}", self.get_path().display()))?;
        Ok(config)
    }

    fn get_path(&self) -> PathBuf {
        self.config.data_directory.join(FILE_NAME)
    }

    fn read_file(&self, file_settings: &NodeSettings) -> anyhow::Result<Option<SettingsFile>> {
        if !self.has_stored_settings() {
            return Ok(None);
        }
        let path = self.get_path();
        let file = fs::read_to_string(&path).map_err(Into::into).and_then(|text| self.parse_file(&text, file_settings));
        file.map(Some).with_context(|| format!("cannot read {}", path.display()))
    }

    /// The result's `replaced` has those values of `file_settings` that are no edits of this member.
    fn parse_file(&self, text: &str, file_settings: &NodeSettings) -> anyhow::Result<SettingsFile> {
        let mut file: SettingsFile = toml::from_str(text)?;
        let keys = &file.unchecked_keys | &self.unchecked_keys;
        file.replaced = apply_changes(&file.replaced, &list_conflicting_edits(&file.replaced, file_settings, &keys)?)?;
        // At another address, the configuration file may be a version of either member's.
        if let Some(partner_settings) = &file.partner_settings
            && file.announced_address != Some(self.config.get_announced_address())
        {
            let partner_differences = list_changes(partner_settings, &self.own_settings)?;
            let mut partner_values = list_changes(&file.replaced, &self.own_settings)?;
            partner_values.retain(|key, _| !partner_differences.contains_key(key));
            file.replaced = apply_changes(&file.replaced, &partner_values)?;
        }
        Ok(file)
    }

    fn write_file(&mut self, inherited: NodeSettings, replaced: NodeSettings) -> anyhow::Result<()> {
        let deferred_differences_json = self.deferred_differences.as_ref().map(serde_json::to_string).transpose()?;
        let file = SettingsFile {
            announced_address: Some(self.config.get_announced_address()),
            partner_address: self.partner_address.clone(),
            partner_settings: self.partner_settings.clone(),
            deferred_differences_json,
            unchecked_keys: self.unchecked_keys.clone(),
            change_ids: self.change_ids.clone(),
            inherited,
            replaced,
        };
        if self.written_file.as_ref() != Some(&file) {
            files::replace_private_file(&self.get_path(), toml::to_string(&file)?.as_bytes())
                .with_context(|| format!("cannot write {}", self.get_path().display()))?;
            self.written_file = Some(file);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {

    use sablewire_proto::NodeId;

    use super::*;
    use crate::config::LedgerEndpoint;

    fn reply_to_message(standby: &mut EffectiveConfig, message: &SettingsMessage) -> SettingsReply {
        let edits = standby.follow_settings(Some(message), false).unwrap();
        standby.encode_reply(message, edits, 0)
    }

    fn create_members() -> (NodeConfig, [EffectiveConfig; 2], [tempfile::TempDir; 2]) {
        let ledger = LedgerEndpoint::new(NodeId([2; 32]), vec!["127.0.0.1:9700".into()]);
        let config = NodeConfig::new("node".into(), ([127, 0, 0, 1], 9735).into(), ledger);
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let members = directories.each_ref().map(|directory| {
            let data_directory = directory.path().to_owned();
            EffectiveConfig::new(data_directory.join("node.toml"), NodeConfig { data_directory, ..config.clone() })
        });
        (config, members, directories)
    }

    #[test]
    fn edit_that_is_reverted_at_a_restart_before_the_answer_of_the_primary_does_not_persist() {
        let (mut file_config, [mut primary, mut standby], _directories) = create_members();
        let (first_message, mut restarted_standby) = (primary.encode_settings(0), standby.clone());
        standby.follow_settings(Some(&first_message), true).unwrap();
        file_config.switch.admission.observe_only = true;
        standby.reload_settings(&file_config).unwrap();
        primary.apply_standby_edits(&reply_to_message(&mut standby, &first_message)).unwrap();
        assert!(primary.config.switch.admission.observe_only);

        let message = primary.encode_settings(0);
        restarted_standby.follow_settings(None, false).unwrap();
        let edits = restarted_standby.follow_settings(Some(&message), true).unwrap();
        primary.apply_standby_edits(&restarted_standby.encode_reply(&message, edits, 0)).unwrap();
        assert!(!primary.config.switch.admission.observe_only);
        primary.apply_standby_edits(&reply_to_message(&mut restarted_standby, &primary.encode_settings(0))).unwrap();
        assert!(primary.encode_settings(0).echoed_keys.is_empty());
    }

    #[test]
    fn edit_that_is_reverted_before_the_answer_of_the_primary_does_not_persist() {
        let (config, [mut primary, mut standby], _directories) = create_members();
        let first_message = primary.encode_settings(0);
        standby.follow_settings(Some(&first_message), true).unwrap();

        let delayed_messages = [true, false].map(|observe_only| {
            let mut file_config = config.clone();
            file_config.switch.admission.observe_only = observe_only;
            standby.reload_settings(&file_config).unwrap();
            primary.apply_standby_edits(&reply_to_message(&mut standby, &first_message)).unwrap();
            assert_eq!(primary.config.switch.admission.observe_only, observe_only);
            primary.encode_settings(0)
        });
        for message in &delayed_messages {
            primary.apply_standby_edits(&reply_to_message(&mut standby, message)).unwrap();
            assert_eq!([&primary, &standby].map(|member| member.config.switch.admission.observe_only), [false; 2]);
        }
        assert_eq!(reply_to_message(&mut standby, &primary.encode_settings(0)).edits_json, "{}");
    }
}
