//! The model of a late settle that an account or a carrier funds: one channel, two carriers and the ledger.
//!
//! It checks what the model of payments assumes: that a payee receives exactly the late settles that the ledger lists.

use std::fmt;

use sablewire_proto::Tick;
use sablewire_switch::resolution::{Answer, Circuit, Decision, Downstream, SyncState, Upstream, View, resolve};
use stateright::{Model, Property};

use crate::check::Specification;

const EXPIRIES: [Tick; 2] = [Tick(1), Tick(2)];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CarrierRule {
    /// A late settle by a carrier consumes the same key as one from the account.
    CarrierConsumesKey,
    /// The ledger refuses an expired carrier.
    CarrierIsUnexpired,
    /// It refuses one whose lock is registered, so a carrier funds one late settle.
    CarrierIsUnregistered,
    /// It refuses one whose channel has paid out.
    ChannelIsNotPaidOut,
    /// A payee holds a carrier until its expiry, also after a restore.
    PayeeHoldsCarrier,
    /// A payer settles a carrier because it is owed, not because the ledger has answered its transaction.
    OnlyOwedCarrierIsSettled,
}

#[derive(Clone, Debug)]
pub(crate) struct CarrierModel {
    /// A cheating payer has two detached HTLCs, and submits any receipt for either at any time.
    pub is_payer_honest: bool,
    pub removed_rule: Option<CarrierRule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Unused,
    Pending,
    Settled,
    Removed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Carrier {
    phase: Phase,
    has_receipt: bool,
    is_submitted: bool,
    is_released: bool,
    registration_tick: Option<Tick>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    tick: Tick,
    carriers: [Carrier; 2],
    /// The payer has dropped the record of its detached HTLC.
    is_finished: bool,
    is_transfer_submitted: bool,
    is_key_consumed: [bool; 2],
    /// The late settles that the ledger lists to the payee, and those of them that the account has paid.
    listed_count: usize,
    transfer_count: usize,
    is_paid_out: bool,
}

/// The `usize` is the index of a carrier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    AdvanceTick,
    /// The payer returns to a backup that has the detached HTLC, or a second process starts from one.
    RestorePayer,
    SubmitTransfer,
    ApplyTransfer,
    /// Does not wait for the carriers, because a close waits only a bounded time.
    PayOut,
    AddCarrier(usize),
    SignReceipt(usize),
    SubmitCarrier(usize),
    ApplyCarrier {
        index: usize,
        key_index: usize,
    },
    ResolveIncoming(usize),
    ResolveOutgoing(usize),
}

impl State {
    fn query_registry(&self, index: usize) -> Answer {
        match self.carriers[index].registration_tick {
            Some(tick) if tick < EXPIRIES[index] => Answer::Owed,
            _ if self.tick >= EXPIRIES[index] => Answer::Expired,
            _ => Answer::Open(self.tick),
        }
    }

    fn resolve_carrier(&self, index: usize, view: View) -> Decision {
        let circuit = Circuit { view, deadline: EXPIRIES[index], sync_state: SyncState::Verified, is_endpoint: false };
        resolve(circuit, Some(self.query_registry(index)))
    }

    /// Returns whether a payout would contain the carrier `index`.
    fn is_paid(&self, index: usize) -> bool {
        let Carrier { phase, is_released, .. } = self.carriers[index];
        phase == Phase::Settled
            || (phase == Phase::Pending && !is_released && self.query_registry(index) == Answer::Owed)
    }

    fn count_payments(&self) -> usize {
        self.transfer_count + (0..EXPIRIES.len()).filter(|&index| self.is_paid(index)).count()
    }
}

impl CarrierModel {
    fn has_rule(&self, rule: CarrierRule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Restates the ledger's `SettleLateInChannel`, and the payer's handling of its receipt.
    fn apply_carrier(&self, state: &mut State, index: usize, key_index: usize) {
        let carrier = &mut state.carriers[index];
        carrier.is_submitted = false;
        if !state.is_key_consumed[key_index] {
            if (state.tick >= EXPIRIES[index] && self.has_rule(CarrierRule::CarrierIsUnexpired))
                || (carrier.registration_tick.is_some() && self.has_rule(CarrierRule::CarrierIsUnregistered))
                || (state.is_paid_out && self.has_rule(CarrierRule::ChannelIsNotPaidOut))
            {
                return;
            }
            carrier.registration_tick.get_or_insert(state.tick);
            state.is_key_consumed[key_index] = self.has_rule(CarrierRule::CarrierConsumesKey);
            state.listed_count += 1;
        }
        state.is_finished = true;
        if carrier.phase == Phase::Pending && !self.has_rule(CarrierRule::OnlyOwedCarrierIsSettled) {
            carrier.phase = Phase::Settled;
        }
    }
}

impl Model for CarrierModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let mut push_if = |is_enabled: bool, action| actions.extend(is_enabled.then_some(action));
        push_if(state.tick < EXPIRIES[1], Action::AdvanceTick);
        push_if(state.is_finished, Action::RestorePayer);
        push_if(!state.is_finished, Action::SubmitTransfer);
        push_if(state.is_transfer_submitted, Action::ApplyTransfer);
        push_if(!state.is_paid_out, Action::PayOut);
        for (index, carrier) in state.carriers.iter().enumerate() {
            let is_pending = carrier.phase == Phase::Pending;
            push_if(carrier.phase == Phase::Unused && !state.is_finished, Action::AddCarrier(index));
            push_if(is_pending && !carrier.is_released, Action::SignReceipt(index));
            push_if(carrier.has_receipt && !state.is_finished, Action::SubmitCarrier(index));
            push_if(carrier.is_submitted, Action::ApplyCarrier { index, key_index: 0 });
            push_if(carrier.is_submitted && !self.is_payer_honest, Action::ApplyCarrier { index, key_index: 1 });
            push_if(is_pending, Action::ResolveIncoming(index));
            push_if(is_pending, Action::ResolveOutgoing(index));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        match action {
            Action::AdvanceTick => next.tick.0 += 1,
            Action::RestorePayer => next.is_finished = false,
            Action::SubmitTransfer => next.is_transfer_submitted = true,
            Action::ApplyTransfer => {
                (next.is_transfer_submitted, next.is_finished, next.is_key_consumed[0]) = (false, true, true);
                if !state.is_key_consumed[0] {
                    next.listed_count += 1;
                    next.transfer_count += 1;
                }
            }
            Action::PayOut => {
                next.is_paid_out = true;
                for (index, carrier) in next.carriers.iter_mut().enumerate() {
                    carrier.phase = if state.is_paid(index) { Phase::Settled } else { Phase::Removed };
                }
            }
            Action::AddCarrier(index) => next.carriers[index].phase = Phase::Pending,
            Action::SignReceipt(index) => next.carriers[index].has_receipt = true,
            Action::SubmitCarrier(index) => next.carriers[index].is_submitted = true,
            Action::ApplyCarrier { index, key_index } => self.apply_carrier(&mut next, index, key_index),
            Action::ResolveIncoming(index) => {
                let last_tick = if self.has_rule(CarrierRule::PayeeHoldsCarrier) { EXPIRIES[index] } else { Tick(0) };
                next.carriers[index].is_released |=
                    state.resolve_carrier(index, View::Incoming(Downstream::HiddenUntil(last_tick))) == Decision::Fail;
            }
            Action::ResolveOutgoing(index) => {
                let view =
                    View::Outgoing { upstream: Upstream::Unpaid, is_released: state.carriers[index].is_released };
                next.carriers[index].phase = match state.resolve_carrier(index, view) {
                    Decision::Settle => Phase::Settled,
                    Decision::Fail | Decision::Detach => Phase::Removed,
                    Decision::Ask(_) | Decision::Wait => return None,
                };
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("a listed late settle is funded", |_, state| {
                state.listed_count <= state.count_payments()
            }),
            Property::<Self>::always("an honest payer pays once", |model, state| {
                !model.is_payer_honest || state.count_payments() <= 1
            }),
            Property::<Self>::sometimes("a second carrier is settled after the first has expired", |_, state| {
                !state.is_paid_out && state.carriers.map(|carrier| carrier.phase) == [Phase::Removed, Phase::Settled]
            }),
            Property::<Self>::sometimes("a transfer and two carriers compete for one key", |_, state| {
                state.is_transfer_submitted && state.carriers.iter().all(|carrier| carrier.is_submitted)
            }),
        ]
    }
}

impl Specification for CarrierModel {
    fn is_mutant(&self) -> bool {
        self.removed_rule.is_some()
    }

    fn describe_action(&self, action: Action) -> String {
        format!("{action:?}")
    }
}

impl fmt::Display for CarrierModel {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(if self.is_payer_honest { "carriers" } else { "carriers, cheating payer" })?;
        self.removed_rule.map_or(Ok(()), |rule| write!(formatter, ", without {rule:?}"))
    }
}
