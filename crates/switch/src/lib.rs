//! The logic of one node, without I/O. The daemon and the simulator drive it in the same cycle:
//!
//! 1. Call [`Switch::set_time`], then any number of `handle_*` methods and commands.
//! 2. Dispatch [`Switch::take_immediate_outputs`], which depend on no unsaved state.
//! 3. Call [`Switch::commit`], make its record durable, and only then dispatch its outputs.
//! 4. Start the next cycle on new input, or at [`Switch::poll_timeout`].
//!
//! The result of a command or a view may reflect unsaved state. Reveal it only after a commit with `is_forced`.
//!
//! An HTLC enters in `channel::peer`, is checked in `htlc::forward`, admitted in `htlc::offer`, signed in `commit`, and
//! resolved in `htlc::circuit`.

mod api;
mod channel;
mod codec;
mod commit;
pub mod config;
mod data_loss;
mod htlc;
mod ledger;
mod storage;
mod timers;
mod wallet;

use std::{collections::BTreeSet, sync::Arc};

pub use api::settings::{Load, validate_policy};
pub use codec::{MessageCodec, VerifiedMessage, VerifyError};
pub use commit::Commit;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use sablewire_admission::{Admission, Reputation};
use sablewire_proto::{
    NodeId, Scid, Timestamp,
    crypto::Keyring,
    ledger::{CloseReason, LedgerRequest, Receipt},
    wire::PeerMessage,
};
use sablewire_routing::{Graph, Router};
pub use storage::wal::{RecoveryError, STORAGE_VERSION};

use crate::{
    api::{ForwardEvent, InvoiceView, PaymentView},
    channel::peer::Peer,
    commit::Outbox,
    config::{Identity, SwitchConfig},
    data_loss::confirmation::DeferredResults,
    htlc::HtlcKey,
    ledger::LedgerSession,
    storage::state::State,
    timers::Timers,
    wallet::payments::PaymentQueue,
};

/// What a switch needs besides its stored state.
#[derive(Clone)]
pub struct Environment {
    pub identity: Identity,
    pub config: SwitchConfig,
    pub keyring: Arc<dyn Keyring>,
    /// The initial graph, which may be empty. The ledger supplies what is newer.
    pub graph: Arc<Graph>,
    /// Secret, and different at every start: preimages and onion keys are derived from it.
    pub entropy: [u8; 32],
}

#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    /// Pass `message` through [`MessageCodec::sign`] and send it on the connection that the switch last heard of.
    Message {
        peer: NodeId,
        message: PeerMessage,
    },
    /// Close the connection. The switch already treats the peer as disconnected.
    Disconnect {
        peer: NodeId,
        reason: String,
    },
    Ledger(LedgerRequest),
    /// The result of [`Switch::open_channel`].
    Receipt {
        nonce: u64,
        receipt: Receipt,
    },
    PaymentResolved(Box<PaymentView>),
    /// An invoice was accepted, settled or cancelled, or its outcome became unknown.
    InvoiceUpdated(Box<InvoiceView>),
    Forward(Box<ForwardEvent>),
    Alert(Alert),
}

/// An event that needs the operator's attention.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Alert {
    #[error("channel {scid} shows that this node's disk is stale; the channel was rebuilt from its peer or the ledger")]
    DataLoss { scid: Scid },
    #[error("the peer of channel {scid} violated the protocol: {description}")]
    ProtocolViolation { scid: Scid, description: String },
    #[error("channel {scid} is being force-closed, reason {reason:?}")]
    ForceClose { scid: Scid, reason: CloseReason },
    #[error(
        "the ledger rejected the transaction {transaction}: {reason}; the node retries it; if the fee is the cause, fund the ledger account with the payout of a channel"
    )]
    TransactionRejected { transaction: String, reason: String },
}

pub struct Switch {
    identity: Identity,
    config: SwitchConfig,
    keyring: Arc<dyn Keyring>,
    node_id: NodeId,
    rng: ChaCha20Rng,
    now: Timestamp,
    started_at: Timestamp,
    /// The end of this node's last known downtime: its start, or a pause of the process.
    resumed_at: Timestamp,
    load: Load,
    is_draining: bool,
    state: State,
    admission: Admission,
    router: Router,
    peers: foldhash::HashMap<NodeId, Peer>,
    ledger: LedgerSession,
    timers: Timers,
    outbox: Outbox,
    payment_queue: PaymentQueue,
    unmatched_htlcs: BTreeSet<HtlcKey>,
    deferred_results: DeferredResults,
}

impl Switch {
    /// Creates a switch without stored state. It learns its channels from the ledger.
    pub fn new(environment: Environment, now: Timestamp) -> Self {
        let Environment { identity, config, keyring, graph, entropy } = environment;
        Self {
            node_id: keyring.node_id(),
            rng: ChaCha20Rng::from_seed(entropy),
            now,
            started_at: now,
            resumed_at: now,
            load: Load::Normal,
            is_draining: false,
            state: State::default(),
            admission: Admission::new(config.admission.clone(), Reputation::default()),
            peers: Default::default(),
            ledger: LedgerSession::new(graph.version()),
            router: Router::new(graph),
            timers: Timers::default(),
            outbox: Outbox::default(),
            payment_queue: PaymentQueue::default(),
            unmatched_htlcs: BTreeSet::new(),
            deferred_results: DeferredResults::default(),
            identity,
            config,
            keyring,
        }
    }

    pub fn codec(&self) -> MessageCodec {
        MessageCodec::new(self.keyring.clone(), self.identity.network_id)
    }
}
