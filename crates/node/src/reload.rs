//! Applies the configuration file again at each SIGHUP, and keeps the two members of a pair on the same settings and tokens.

use std::{path::PathBuf, pin::pin, sync::Arc, time::Duration};

use sablewire_api::{MemberRole, StandbyState};
use tokio::{
    signal::unix::Signal,
    sync::{oneshot, watch},
    time::timeout,
};

use crate::{
    api::Api,
    config::{NodeConfig, describe_policy_risk},
    config_changes::list_changes,
    driver::DriverHandle,
    logger::Logger,
    standby::{EffectiveConfig, Pair, SettingsMessage, SettingsReply},
    tls::{ServerIdentity, create_acceptor},
    token_store::TokenStore,
};

/// A reload that the ledger or the other member has not stored after this long gets a warning.
const DURABILITY_WARNING_DELAY: Duration = Duration::from_secs(3);

pub struct Reloader {
    pub effective: EffectiveConfig,
    pub tokens: Arc<TokenStore>,
    pub hangups: Signal,
    /// As of the start or the last reload.
    pub tls: Option<ServerIdentity>,
    /// The standby's connection to the primary has carried no settings yet.
    pub is_connection_new: bool,
    config_path: PathBuf,
    logger: Logger,
    /// Whether the settings in effect are the node's, whichever member is or becomes the primary.
    are_settings_shared: watch::Sender<bool>,
    /// The newest token generation that a reload has started.
    reloaded_generation: u32,
    /// The newest that a standby has received.
    primary_message: Option<SettingsMessage>,
}

/// A reload that applies to this process.
pub struct Reload {
    changed_keys: Vec<String>,
    restart_keys: Vec<String>,
}

fn warn_about_policy(config: &NodeConfig) {
    if let Some(warning) = describe_policy_risk(&config.switch.default_policy) {
        tracing::warn!("switch.default_policy: {warning}");
    }
}

impl Reloader {
    pub fn new(
        config_path: PathBuf,
        config: NodeConfig,
        tokens: Arc<TokenStore>,
        tls: Option<ServerIdentity>,
        logger: Logger,
        hangups: Signal,
    ) -> Self {
        Self {
            effective: EffectiveConfig::new(config_path.clone(), config),
            tokens,
            hangups,
            tls,
            is_connection_new: true,
            config_path,
            logger,
            are_settings_shared: watch::Sender::new(false),
            reloaded_generation: 0,
            primary_message: None,
        }
    }

    /// Runs for as long as the process has a driver.
    pub async fn handle_signals(mut self: Box<Self>, api: Arc<Api>, driver: DriverHandle) {
        warn_about_policy(&self.effective.config);
        let (mut replies, mut statuses) = (api.pair.settings_reply.subscribe(), api.pair.subscribe_to_status());
        loop {
            let generation = self.tokens.get_generation();
            self.share_settings(&api.pair);
            tokio::select! {
                Some(()) = self.hangups.recv() => {
                    let Some(reload) = self.reload_config(&api) else { continue };
                    self.share_settings(&api.pair);
                    let commit = self.configure_driver(&driver).await;
                    self.report_reload(reload, Some(commit));
                }
                Ok(()) = replies.changed() => {
                    let reply = replies.borrow_and_update().clone();
                    if reply.is_some_and(|reply| self.handle_standby_reply(&reply)) {
                        drop(self.configure_driver(&driver).await);
                    }
                }
                Ok(()) = statuses.changed() => {}
                () = self.tokens.wait_for_revocation(generation) => {}
            }
        }
    }

    /// Logs an error and returns `None` if the reload fails.
    pub fn reload_config(&mut self, api: &Api) -> Option<Reload> {
        self.apply_file(api).inspect_err(|error| tracing::error!("cannot reload the configuration: {error:#}")).ok()
    }

    /// Logs `reload` once no takeover can undo it, and no loss of a machine its revocation.
    pub fn report_reload(&self, Reload { changed_keys, restart_keys }: Reload, commit: Option<oneshot::Receiver<()>>) {
        if !restart_keys.is_empty() {
            tracing::warn!(keys = ?restart_keys, "these changes take effect only at a restart");
        }
        let (tokens, generation) = (Arc::clone(&self.tokens), self.reloaded_generation);
        let mut are_settings_shared = self.are_settings_shared.subscribe();
        tokio::spawn(async move {
            let mut report = pin!(async {
                if let Some(commit) = commit {
                    commit.await.ok()?;
                }
                if generation > 0 {
                    tokens.wait_for_ledger().await;
                }
                are_settings_shared.wait_for(|is_shared| *is_shared).await.ok()?;
                tracing::info!(?changed_keys, "configuration reloaded");
                Some(())
            });
            if timeout(DURABILITY_WARNING_DELAY, &mut report).await.is_err() {
                tracing::warn!(
                    ?changed_keys,
                    "the reload applies to this process, and waits for the ledger or the other member"
                );
                report.await;
            }
        });
    }

    /// Sends the primary's settings to its standby, and stores them once that has them or cannot take over.
    pub fn share_settings(&mut self, pair: &Pair) {
        let message = self.effective.encode_settings(self.tokens.get_generation());
        let is_acknowledged =
            pair.settings_reply.borrow().as_ref().is_some_and(|reply| self.effective.is_answered_by(reply));
        pair.send_settings(message);
        // A later session starts with that message.
        let status = pair.get_status();
        self.effective.partner_address.clone_from(&status.partner_address);
        if !pair.is_member() {
            self.effective.clear_partner_settings();
        }
        let is_shared = !pair.is_member()
            || (status.role == MemberRole::Primary && (is_acknowledged || status.state == StandbyState::Disconnected));
        if is_shared
            && (pair.is_member() || self.effective.has_stored_settings())
            && let Err(error) = self.effective.store_settings()
        {
            tracing::error!("{error:#}");
        }
        self.are_settings_shared.send_replace(is_shared);
    }

    /// Stores the primary's settings at the standby, and returns the reply. Without a `new_message`, the last one applies.
    pub fn follow_settings(&mut self, new_message: Option<SettingsMessage>) -> anyhow::Result<Option<SettingsReply>> {
        let get_revision_id = |message: &Option<SettingsMessage>| message.as_ref().map(|message| message.revision_id);
        if let Some(message) = &new_message {
            self.tokens.adopt_generation(message.token_generation, std::mem::take(&mut self.is_connection_new));
        }
        let message = new_message.or_else(|| self.primary_message.clone());
        let is_new_revision = get_revision_id(&message) != get_revision_id(&self.primary_message);
        let edits = self.effective.follow_settings(message.as_ref(), is_new_revision)?;
        self.primary_message = message;
        let Some(message) = &self.primary_message else { return Ok(None) };
        self.are_settings_shared.send_replace(
            edits.is_empty()
                && self.effective.is_reload_applied(message)
                && message.token_generation >= self.reloaded_generation,
        );
        Ok(Some(self.effective.encode_reply(message, edits, self.tokens.get_generation())))
    }

    /// Returns whether the settings have changed.
    fn handle_standby_reply(&mut self, reply: &SettingsReply) -> bool {
        self.tokens.adopt_generation(reply.token_generation, false);
        match self.effective.apply_standby_edits(reply) {
            Ok(changed_keys) if changed_keys.is_empty() => return false,
            Ok(changed_keys) => tracing::info!(?changed_keys, "applied the edits of the standby's configuration file"),
            Err(error) => tracing::error!("cannot apply the edits of the standby's configuration file: {error:#}"),
        }
        true
    }

    /// An invalid file changes nothing.
    fn apply_file(&mut self, api: &Api) -> anyhow::Result<Reload> {
        let (requested, previous) = (NodeConfig::load(&self.config_path)?, &self.effective.config);
        self.tokens.validate_configured_generation(requested.api.token_generation)?;
        let mut effective = self.effective.clone();
        let mut restart_keys = effective.reload_settings(&requested)?;
        let config = &mut effective.config;
        config.log.level = requested.log.level;
        config.api.token_generation = requested.api.token_generation;
        // Only a loopback listener may lose its TLS.
        if requested.api.tls.is_some() || config.api.listen_address.ip().is_loopback() {
            config.api.tls.clone_from(&requested.api.tls);
        }
        let NodeConfig { alias, switch, history, .. } = config.clone();
        restart_keys.extend(list_changes(&*config, &NodeConfig { alias, switch, history, ..requested })?.into_keys());
        let changed_keys = list_changes(previous, &*config)?.into_keys().collect();
        let tls = config.api.tls.as_ref().map(ServerIdentity::load).transpose()?;

        self.tokens.set_configured_generation(config.api.token_generation)?;
        if config.api.token_generation > previous.api.token_generation {
            self.reloaded_generation = self.tokens.get_generation();
        }
        api.set_acceptor(create_acceptor(tls.as_ref(), &config.data_directory)?);
        self.logger.set_level(config.log.level);
        warn_about_policy(config);
        (self.effective, self.tls) = (effective, tls);
        Ok(Reload { changed_keys, restart_keys })
    }

    /// Returns a receiver of the driver's commit.
    async fn configure_driver(&self, driver: &DriverHandle) -> oneshot::Receiver<()> {
        let config = Box::new(self.effective.config.clone());
        let call = driver.enqueue_call(move |driver| {
            driver.switch.set_alias(config.alias);
            driver.switch.set_config(config.switch);
            driver.set_history_config(config.history);
            driver.publish_token_generation();
        });
        call.await
    }
}
