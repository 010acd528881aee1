//! An LDK node without a blockchain: its channels are trusted at zero confirmations and never close.

use std::{ops::Deref, sync::Arc};

use bitcoin::{
    Network, Transaction,
    secp256k1::{PublicKey, Secp256k1, Signing, Verification},
};
use lightning::{
    blinded_path::payment::{BlindedPaymentPath, ReceiveTlvs},
    chain::{
        BestBlock, Filter,
        chaininterface::{BroadcasterInterface, ConfirmationTarget, FEERATE_FLOOR_SATS_PER_KW, FeeEstimator},
        chainmonitor::{ChainMonitor, Persist},
    },
    events::{Event, EventsProvider},
    ln::{
        channel_state::ChannelDetails,
        channelmanager::{ChainParameters, ChannelManager},
        peer_handler::{IgnoringMessageHandler, PeerManager},
    },
    onion_message::messenger::NullMessageRouter,
    routing::router::{InFlightHtlcs, Route, RouteParameters, Router},
    sign::{EntropySource, InMemorySigner, KeysManager},
    util::{
        config::{MaxDustHTLCExposure, UserConfig},
        logger::{Level, Logger, Record},
    },
};
use lightning_net_tokio::SocketDescriptor;

pub const FEE_MSAT: u32 = 1000;
pub const EXPIRY_DELTA: u16 = 144;

pub type Monitor<P> =
    ChainMonitor<InMemorySigner, Arc<dyn Filter + Send + Sync>, Services, Services, Services, P, Arc<KeysManager>>;
pub type Manager<P> = ChannelManager<
    Arc<Monitor<P>>,
    Services,
    Arc<KeysManager>,
    Arc<KeysManager>,
    Arc<KeysManager>,
    Services,
    Services,
    &'static NullMessageRouter,
    Services,
>;
type Connections<P> = PeerManager<
    SocketDescriptor,
    Arc<Manager<P>>,
    IgnoringMessageHandler,
    IgnoringMessageHandler,
    Services,
    IgnoringMessageHandler,
    Arc<KeysManager>,
    IgnoringMessageHandler,
>;
type Services = &'static Environment;

/// The fee estimator, broadcaster, router and logger.
pub struct Environment;

/// What a `ChainMonitor` requires of its persister.
pub trait Persister: Deref<Target: Persist<InMemorySigner>> + Send + Sync + 'static {}

impl<P: Deref<Target: Persist<InMemorySigner>> + Send + Sync + 'static> Persister for P {}

pub struct Node<P: Persister> {
    pub monitor: Arc<Monitor<P>>,
    pub manager: Arc<Manager<P>>,
    pub connections: Arc<Connections<P>>,
}

/// The hub has `node_index` 0.
pub fn create_keys(node_index: usize) -> Arc<KeysManager> {
    let mut seed = [1; 32];
    seed[..8].copy_from_slice(&(node_index as u64).to_le_bytes());
    Arc::new(KeysManager::new(&seed, 1, 1, true))
}

fn build_config() -> UserConfig {
    let mut config = UserConfig {
        accept_forwards_to_priv_channels: true,
        manually_accept_inbound_channels: true,
        ..UserConfig::default()
    };
    config.channel_handshake_config.our_max_accepted_htlcs = 483;
    config.channel_handshake_config.max_inbound_htlc_value_in_flight_percent_of_channel = 100;
    config.channel_handshake_limits.max_funding_satoshis = u64::MAX;
    config.channel_config.forwarding_fee_base_msat = FEE_MSAT;
    config.channel_config.cltv_expiry_delta = EXPIRY_DELTA;
    config.channel_config.max_dust_htlc_exposure = MaxDustHTLCExposure::FixedLimitMsat(1 << 50);
    config
}

impl<P: Persister> Node<P> {
    pub fn new(keys: Arc<KeysManager>, monitor: Monitor<P>) -> Self {
        let (monitor, services) = (Arc::new(monitor), &Environment);
        let chain =
            ChainParameters { network: Network::Regtest, best_block: BestBlock::from_network(Network::Regtest) };
        let manager = Arc::new(ChannelManager::new(
            services,
            monitor.clone(),
            services,
            services,
            &NullMessageRouter {},
            services,
            keys.clone(),
            keys.clone(),
            keys.clone(),
            build_config(),
            chain,
            1,
        ));
        let connections = PeerManager::new_channel_only(
            manager.clone(),
            IgnoringMessageHandler {},
            1,
            &keys.get_secure_random_bytes(),
            services,
            keys,
            IgnoringMessageHandler {},
        );
        Self { monitor, manager, connections: Arc::new(connections) }
    }

    pub async fn wait_for_work(&self) {
        // LDK's futures do not use tokio's task budget, so a busy node would otherwise never yield.
        tokio::task::yield_now().await;
        tokio::select! {
            () = self.manager.get_event_or_persistence_needed_future() => {}
            () = self.monitor.get_update_future() => {}
        }
    }

    /// Forwards or receives every committed HTLC.
    pub fn process_htlcs(&self) {
        if self.manager.needs_pending_htlc_processing() {
            self.manager.process_pending_htlc_forwards();
        }
    }

    pub fn take_events(&self) -> Vec<Event> {
        let events = std::cell::RefCell::new(Vec::new());
        let push_event = |event| {
            events.borrow_mut().push(event);
            Ok(())
        };
        self.manager.process_pending_events(&push_event);
        events.into_inner()
    }
}

impl FeeEstimator for Environment {
    fn get_est_sat_per_1000_weight(&self, _: ConfirmationTarget) -> u32 {
        FEERATE_FLOOR_SATS_PER_KW
    }
}

impl BroadcasterInterface for Environment {
    fn broadcast_transactions(&self, _: &[&Transaction]) {}
}

impl Logger for Environment {
    fn log(&self, record: Record) {
        if record.level == Level::Error {
            eprintln!("{}", record.args);
        }
    }
}

impl Router for Environment {
    fn find_route(
        &self,
        _: &PublicKey,
        _: &RouteParameters,
        _: Option<&[&ChannelDetails]>,
        _: InFlightHtlcs,
    ) -> Result<Route, &'static str> {
        Err("every payment has a given route")
    }

    fn create_blinded_payment_paths<T: Signing + Verification>(
        &self,
        _: PublicKey,
        _: Vec<ChannelDetails>,
        _: ReceiveTlvs,
        _: Option<u64>,
        _: &Secp256k1<T>,
    ) -> Result<Vec<BlindedPaymentPath>, ()> {
        Err(())
    }
}
