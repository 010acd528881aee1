//! What a check must reach. This guards against a model that satisfies the properties because it does too little.

use crate::{
    configuration::{Configuration, Hop},
    properties::is_lost_period_contradicted,
    state::{IncomingState, PAYEE, Proof, RegistryProgress, Release, Source, State, Status, Successor, Task},
};

#[derive(Clone, Copy, Debug)]
pub struct Situation {
    pub name: &'static str,
    /// Tests the hop with the given index. One hop that matches suffices.
    pub(crate) matches_hop: fn(&Configuration, &State, usize) -> bool,
}

pub(crate) const PAYMENT: Situation = Situation {
    name: "every hop of a payment is paid",
    matches_hop: |configuration, state, hop| {
        let hops = &configuration.hops;
        (0..hops.len())
            .all(|other| hops[other].payment_index != hops[hop].payment_index || configuration.is_paid(state, other))
    },
};

pub(crate) const TIMEOUT: Situation = Situation {
    name: "every hop times out without a ledger transaction",
    matches_hop: |configuration, state, _| {
        !state.locks[0].is_registered
            && (0..configuration.hops.len()).all(|hop| {
                let link = &state.payees[hop].link;
                (link.proof, link.release) == (Proof::Removed, Release::Empty) && !state.channels[hop].is_disputed()
            })
    },
};

pub(crate) const SETTLE_AFTER_RELEASE: Situation = Situation {
    name: "a settle overrides a release",
    matches_hop: |_, state, hop| {
        (state.payees[hop].link.proof, state.payees[hop].link.release) == (Proof::Settled, Release::Named)
    },
};

pub(crate) const DEFERRED_ADD: Situation = Situation {
    name: "a retransmitted add waits for its outgoing channel",
    matches_hop: |_, state, hop| {
        state.payees[hop].htlc.successor == Successor::Deferred && state.payers[hop + 1].link.is_unverified
    },
};

pub(crate) const LATE_SETTLE_ON_OPEN_CHANNEL: Situation = Situation {
    name: "a late settle pays an HTLC that was detached from an open channel",
    matches_hop: |_, state, hop| state.channels[hop].has_late_settle && state.payers[hop].link.proof == Proof::Detached,
};

pub(crate) const LATE_SETTLE_AFTER_PAYOUT: Situation = Situation {
    name: "a late settle pays an HTLC that a payout left unpaid",
    matches_hop: |_, state, hop| state.channels[hop].has_late_settle && state.payers[hop].link.proof == Proof::Added,
};

pub(crate) const REPEATED_SETTLE: Situation = Situation {
    name: "a late settle repeats a settle that missed the dispute window",
    matches_hop: |_, state, hop| state.channels[hop].has_late_settle && state.payers[hop].link.proof == Proof::Settled,
};

pub(crate) const OWED_PAYOUT: Situation = Situation {
    name: "a payout contains a registered HTLC",
    matches_hop: |configuration, state, hop| {
        state.channels[hop].is_closed && configuration.find_paid_proof(state, hop) == (Proof::Added, true)
    },
};

pub(crate) const ORPHAN_PAIR: Situation = Situation {
    name: "both HTLCs of a forward are orphans",
    matches_hop: |_, state, hop| {
        hop > 0 && state.payers[hop].htlc.source == Source::Unknown && state.payees[hop - 1].htlc.is_orphan()
    },
};

pub(crate) const ORPHAN_SETTLE: Situation = Situation {
    name: "a settle waits for an expired outgoing HTLC that the disk lacks",
    matches_hop: |configuration, state, hop| {
        hop > 0
            && state.payees[hop - 1].has_orphan_settle
            && state.payers[hop].link.proof == Proof::Initial
            && state.payees[hop].htlc.state == IncomingState::Lapsed
            && state.is_expired(&configuration.hops[hop])
    },
};

pub(crate) const LISTED_SETTLE: Situation = Situation {
    name: "a payee has lost a settle that only its payer's list can return",
    matches_hop: |_, state, hop| {
        (state.payers[hop].link.proof, state.payers[hop].acknowledged_sequence) == (Proof::Settled, 2)
            && state.payees[hop].link.proof != Proof::Settled
    },
};

pub(crate) const OUTCOME_UNKNOWN: Situation = Situation {
    name: "an endpoint reports outcome_unknown",
    matches_hop: |configuration, state, _| {
        (0..configuration.endpoints.len()).any(|index| state.endpoints[index].status == Status::OutcomeUnknown)
    },
};

pub(crate) const ONE_OF_TWO_PAYMENTS: Situation = Situation {
    name: "one payment settles, and the receiver refuses the other",
    matches_hop: |configuration, state, hop| {
        let Hop { is_last, payment_index, invoice_index, .. } = configuration.hops[hop];
        is_last
            && state.payees[hop].link.release == Release::Named
            && state.endpoints[payment_index].status == Status::Failed
            && state.endpoints[invoice_index].status == Status::Settled
    },
};

pub(crate) const SHARED_LOCK_WAIT: Situation = Situation {
    name: "a sender waits although its lock is registered",
    matches_hop: |_, state, hop| {
        let outgoing = &state.payers[hop].htlc;
        (outgoing.source, outgoing.registry, outgoing.task)
            == (Source::Payment, RegistryProgress::Owed, Task::AwaitStallTimeout)
    },
};

pub(crate) const SPLIT_PEERS: Situation = Situation {
    name: "a superseded process serves one peer, and the owner another",
    matches_hop: |_, state, hop| {
        hop > 0
            && state.channels[hop - 1].has_connection()
            && state.payees[hop - 1].htlc.is_orphan()
            && state.channels[hop].is_with_other_process
            && state.payees[hop].htlc.exists()
    },
};

pub(crate) const SUPERSEDED_SETTLE: Situation = Situation {
    name: "a superseded process reports settled, and the owner does not",
    matches_hop: |configuration, state, _| {
        let index = configuration.node_endpoints[configuration.get_rollback_node()][0];
        state.other_process.endpoints[0].status == Status::Settled && state.endpoints[index].status != Status::Settled
    },
};

pub(crate) const ABANDONED_RELEASE: Situation = Situation {
    name: "a backup holds the release of an HTLC that the other fork has forwarded",
    matches_hop: |_, state, hop| {
        let backup = &state.backup.image;
        (backup.payees[0].link.release, backup.payers[0].link.proof) == (Release::Named, Proof::Initial)
            && state.payers[hop].htlc.source == Source::Forward
    },
};

pub(crate) const ABANDONED_REFUSAL: Situation = Situation {
    name: "a backup holds the refusal of an HTLC that the other fork has forwarded",
    matches_hop: |_, state, hop| {
        let stored = &state.backup.image.payees[0].htlc;
        (stored.state, stored.successor) == (IncomingState::Failed, Successor::None)
            && state.payers[hop].htlc.source == Source::Forward
    },
};

pub(crate) const SECOND_RESTORE: Situation = Situation {
    name: "an HTLC is pending after the second restore",
    matches_hop: |_, state, hop| state.restore_count == 2 && state.payers[hop].htlc.is_undecided(),
};

pub(crate) const AMBIGUOUS_ORPHANS: Situation = Situation {
    name: "of two outgoing HTLCs with one lock, a restored node pays one and keeps the other as an orphan",
    matches_hop: |configuration, state, hop| {
        let Hop { payer, lock_index, .. } = configuration.hops[hop];
        state.payers[hop].htlc.task == Task::Settle
            && !state.locks[lock_index].is_registered
            && configuration.outgoing_hops[payer]
                .iter()
                .any(|&other| state.payers[other].htlc.source == Source::Unknown)
    },
};

pub(crate) const COMPLETED_SWAP: Situation = Situation {
    name: "both legs of a swap are paid",
    matches_hop: |configuration, state, _| (0..configuration.hops.len()).all(|hop| configuration.is_paid(state, hop)),
};

pub(crate) const UNATTENDED_SWAP: Situation = Situation {
    name: "the incoming leg of a swap is paid, although its receiver has not learned the preimage before the expiry",
    matches_hop: |configuration, state, hop| {
        configuration.swap_hop == Some(hop)
            && state.tick >= configuration.hops[hop].expiry
            && state.payees[hop].htlc.state == IncomingState::Pending
            && state.payers[hop].link.proof == Proof::Settled
    },
};

pub(crate) const RECOVERED_SWAP_LEG: Situation = Situation {
    name: "a restored node claims a swap's leg with an opening that its peer returned",
    matches_hop: |configuration, state, hop| {
        configuration.swap_hop == Some(hop)
            && !state.locks[0].is_registered
            && state.payees[hop].htlc.is_orphan()
            && state.payers[hop + 1].link.proof == Proof::Settled
            && state.channels[hop].has_queued_claim[PAYEE]
    },
};

pub(crate) const NOTICE: Situation = Situation {
    name: "a notice reopens an invoice whose preimage was revealed",
    matches_hop: |configuration, state, hop| {
        let Hop { is_last, invoice_index, .. } = configuration.hops[hop];
        is_last
            && (state.payees[hop].link.proof, state.payees[hop].link.release) == (Proof::Detached, Release::Empty)
            && state.endpoints[invoice_index].status == Status::Open
    },
};

pub(crate) const REFUND: Situation = Situation {
    name: "a payer refunds a settle that the close of a stale payee omitted",
    matches_hop: |_, state, hop| state.channels[hop].has_refund,
};

pub(crate) const SECOND_PAYER_EXCEPTION: Situation = Situation {
    name: "exception: a plain lock charges both payers",
    matches_hop: |configuration, state, hop| {
        configuration.is_second_payer_charged(state, hop)
            && configuration.first_hops.iter().all(|&first_hop| configuration.is_paid(state, first_hop))
            && configuration.is_quiescent(state)
    },
};

pub(crate) const LOST_SETTLE_EXCEPTION: Situation = Situation {
    name: "exception: a sender loses a reported settle with its disk",
    matches_hop: |configuration, state, hop| {
        configuration.is_settle_lost(state, configuration.hops[hop].payment_index) && configuration.is_quiescent(state)
    },
};

pub(crate) const LOST_LATE_SETTLE_EXCEPTION: Situation = Situation {
    name: "exception: a forwarder with a lost disk keeps a late settle",
    matches_hop: |configuration, state, hop| {
        configuration.is_late_settle_lost(state, hop) && configuration.is_quiescent(state)
    },
};

pub(crate) const CONTRADICTION_EXCEPTION: Situation = Situation {
    name: "exception: a hidden rollback contradicts a reported status",
    matches_hop: |configuration, state, _| {
        (0..configuration.endpoints.len()).any(|index| is_lost_period_contradicted(state, index))
    },
};

pub(crate) const RELEASED_CLAIM_EXCEPTION: Situation = Situation {
    name: "exception: a hidden rollback makes a receiver claim an HTLC that it has released",
    matches_hop: |configuration, state, hop| {
        configuration.is_released_htlc_claimed(state, hop)
            && !configuration.is_paid(state, hop)
            && configuration.is_quiescent(state)
    },
};

pub(crate) const SECOND_ACCEPTANCE_EXCEPTION: Situation = Situation {
    name: "exception: a hidden rollback makes a receiver accept a second payment",
    matches_hop: |configuration, state, _| configuration.is_invoice_accepted_again(state),
};

pub(crate) const LOST_SWAP_OPENING_EXCEPTION: Situation = Situation {
    name: "exception: a restored swap with a closed channel pays only its outgoing leg",
    matches_hop: |configuration, state, hop| {
        configuration.is_swap_opening_lost(state, hop) && configuration.is_quiescent(state)
    },
};

pub(crate) const COMMON_DEADLINE: Situation = Situation {
    name: "a sender's attempt fails before its expiry, while its payee still waits",
    matches_hop: |configuration, state, hop| {
        let Hop { is_first, payment_index, expiry, .. } = configuration.hops[hop];
        is_first
            && state.tick < expiry
            && state.endpoints[payment_index].status == Status::Failed
            && state.payees[hop].htlc.state == IncomingState::Pending
    },
};

pub(crate) const RETRY_AFTER_REVEAL: Situation = Situation {
    name: "a retry settles an invoice whose first HTLC is fulfilled and still in its channel",
    matches_hop: |configuration, state, hop| {
        let (Hop { is_last, payment_index, invoice_index, .. }, incoming) =
            (configuration.hops[hop], &state.payees[hop].htlc);
        (is_last, payment_index) == (true, 0)
            && incoming.is_in_channel()
            && incoming.state == IncomingState::Lapsed
            && state.endpoints[invoice_index].status == Status::Settled
    },
};
