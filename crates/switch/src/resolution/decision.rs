//! The one function that decides whether an HTLC is settled, is failed or waits. The model check calls it too.

use sablewire_proto::Tick;

/// How far a node can rely on its stored state of one channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SyncState {
    /// The disk is a backup, a copy or empty, so the node may have signed more than it knows.
    Stale,
    /// Nothing suggests a loss, but neither the peer nor a payout has shown the channel's state since the start.
    Unverified,
    Verified,
}

/// The registry's answer for one HTLC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Answer {
    /// The lock was unregistered at this tick, which precedes the deadline.
    Open(Tick),
    /// The lock was registered before the deadline.
    Owed,
    Expired,
}

/// What an incoming HTLC pays for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Downstream {
    /// The outgoing HTLC or the hold has no result yet.
    Pending,
    /// The node knows the opening.
    Fulfilled,
    /// The outgoing HTLC is released or expired.
    Failed,
    /// Nothing but the registry will show the result, which a registration before this tick can change.
    HiddenUntil(Tick),
}

/// What pays for an outgoing HTLC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Upstream {
    /// The incoming HTLC is paid, or the own payment is settled.
    Paid,
    /// Nobody upstream can settle unless the HTLC is owed.
    Unpaid,
    /// The opening may have travelled upstream, so the incoming HTLC can still be settled.
    Undecided,
    /// As `Undecided`, but the incoming HTLC is detached or unknown, or its payer has stalled.
    Absent,
    /// An own payment with a plain lock, which another payment may have registered.
    SharedLock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum View {
    /// An incoming HTLC that is neither paid, released nor lapsed.
    Incoming(Downstream),
    Outgoing {
        upstream: Upstream,
        is_released: bool,
    },
}

/// A circuit, seen from one of its HTLCs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Circuit {
    pub view: View,
    /// The earlier of the HTLC's expiry and its claim deadline.
    pub deadline: Tick,
    /// Of the HTLC's channel.
    pub sync_state: SyncState,
    /// The HTLC belongs to this node's own payment or invoice.
    pub is_endpoint: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Decision {
    /// Book the incoming HTLC, or pay the outgoing one.
    Settle,
    /// Release the incoming HTLC, or let it lapse if it is fulfilled. Remove the outgoing HTLC unpaid.
    Fail,
    /// Remove the outgoing HTLC unpaid, and keep its record for a late settle.
    Detach,
    /// Wait for an answer of the registry from this tick or later.
    Ask(Tick),
    /// Wait for the other end of the circuit, or for the channel to be verified.
    Wait,
}

pub fn resolve(circuit: Circuit, answer: Option<Answer>) -> Decision {
    // A release voids a registration, and the channel may have one that the node does not know. A forwarder loses
    // nothing by waiting for the peer. An endpoint has a result to report, and waits only if its disk is stale.
    let owed_decision = match circuit.sync_state {
        SyncState::Verified => Decision::Settle,
        SyncState::Unverified if circuit.is_endpoint => Decision::Settle,
        SyncState::Unverified | SyncState::Stale => Decision::Wait,
    };
    match circuit.view {
        View::Incoming(downstream) => match (answer, downstream) {
            (Some(Answer::Owed), _) => owed_decision,
            (Some(Answer::Expired), _) | (_, Downstream::Failed) => Decision::Fail,
            (Some(Answer::Open(tick)), Downstream::HiddenUntil(last_tick)) if tick >= last_tick => Decision::Fail,
            (_, Downstream::HiddenUntil(last_tick)) => Decision::Ask(last_tick),
            (_, Downstream::Fulfilled) => Decision::Ask(circuit.deadline),
            (_, Downstream::Pending) => Decision::Wait,
        },
        View::Outgoing { upstream, is_released } => {
            let is_claimable = !is_released && answer != Some(Answer::Expired);
            match (upstream, is_claimable) {
                (Upstream::Paid, _) => Decision::Settle,
                (_, true) if answer != Some(Answer::Owed) => Decision::Ask(circuit.deadline),
                (Upstream::SharedLock, true) | (Upstream::Undecided, false) => Decision::Wait,
                (_, true) => owed_decision,
                (Upstream::Absent, false) => Decision::Detach,
                (Upstream::Unpaid | Upstream::SharedLock, false) => Decision::Fail,
            }
        }
    }
}
