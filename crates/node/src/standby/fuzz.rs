//! The entry point of the fuzz target `standby`.

use std::path::Path;

use sablewire_proto::encode;

use super::{
    EffectiveConfig, SettingsReply,
    membership::Membership,
    messages::{CheckpointMessage, Hello, Inventory, PrimaryMessage, StandbyMessage},
};
use crate::NodeConfig;

/// Decodes each of `parts` as every type of message, and applies the settings to the member of `config_path`.
pub fn check_messages(config_path: &Path, parts: &[&[u8]]) {
    let config = NodeConfig::load(config_path).expect("config_path has a valid configuration");
    let mut effective = EffectiveConfig::new(config_path.to_owned(), config);
    for part in parts {
        _ = borsh::from_slice::<Hello>(part);
        _ = borsh::from_slice::<Inventory>(part);
        _ = borsh::from_slice::<CheckpointMessage>(part);
        _ = borsh::from_slice::<Membership>(part);
        if let Ok(PrimaryMessage::Settings(message)) = borsh::from_slice(part) {
            _ = effective.follow_settings(Some(&message), true);
            _ = effective.apply_inherited_settings(true);
        }
        if let Ok(StandbyMessage::Settings(reply)) = borsh::from_slice(part) {
            let revision_id = effective.encode_settings(0).revision_id;
            _ = effective.apply_standby_edits(&SettingsReply { revision_id, ..reply });
        }
    }
}

pub fn encode_sample_messages(config: NodeConfig) -> [Vec<u8>; 2] {
    let message = EffectiveConfig::new(Default::default(), config).encode_settings(0);
    let edits_json = r#"{"history.max_size_mib":4096,"switch.default_policy.base_fee_msat":5}"#.into();
    let reply = SettingsReply {
        revision_id: 0,
        token_generation: 0,
        edits_json,
        file_toml: message.toml.clone(),
        reload_id: None,
    };
    [encode(&PrimaryMessage::Settings(message)), encode(&StandbyMessage::Settings(reply))]
}
