//! The model of the splices of one channel. A deposits, withdraws and pays B, who pays too and is always honest.
//!
//! Totals, reservations and payouts come from the code of the switch and the ledger. Each payment is 1 msat, so a proof is
//! its `transferred` amount, which is also its sequence.

use std::fmt;

use sablewire_ledger_core::compute_payouts;
use sablewire_proto::{
    Msat, Scid, Side, Tick,
    channel::Channel,
    proof::DirectionEvidence,
    splice::{SpliceTotals, Withdrawal, WithdrawalReservation},
};
use stateright::{Model, Property};

use crate::check::{Check, Specification};

const SCID: Scid = Scid(1);
const DEPOSITS: [Msat; 2] = [Msat(1), Msat(2)];
const MAX_SPLICE_COUNT: u64 = 2;
/// Indexed by payer.
const MAX_TRANSFERRED: [u64; 2] = [2, 1];
const A: usize = 0;
const B: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    /// A spends a deposit only after B has seen it.
    DepositAwaitsAcknowledgement,
    /// A starts a session only if it has seen or reserved every withdrawal that B has seen.
    SessionNeedsKnownWithdrawals,
    /// A does not spend what it may still withdraw.
    WithdrawerReserves,
    /// B's `Reestablish` repeats that reservation.
    SessionRepeatsReservation,
    /// A drops an undelivered proof from a backup if it has withdrawn those funds, or may still do so.
    UnfundedProofIsDropped,
    /// B consents only to A's balance.
    ConsentNeedsBalance,
    /// B takes no update that spends the reservation.
    UpdateRespectsReservation,
    /// Nor does it adopt such a proof in a rebuild.
    RebuildRespectsReservation,
    /// B drops the reservation only when the ledger has shown it the expiry tick.
    ExpiryNeedsHeartbeat,
    /// The ledger applies no withdrawal from its expiry on.
    WithdrawalExpires,
    /// The ledger applies each consent once.
    WithdrawalNamesPreviousTotal,
    /// B's next grant voids its consent.
    ConsentNamesIncarnation,
    /// The ledger adds its totals to a close agreement, which states only the transfers.
    AgreementOmitsSplices,
}

#[derive(Clone, Debug)]
struct SpliceModel {
    is_withdrawer_honest: bool,
    /// Also the last tick.
    max_consent_count: u64,
    removed_rule: Option<Rule>,
}

/// What the ledger has shown one end, and what that end holds in memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct View {
    totals: SpliceTotals,
    reservation: WithdrawalReservation,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    tick: u64,
    totals: SpliceTotals,
    views: [View; 2],
    acknowledged_deposits: Msat,
    is_session_active: bool,
    /// A's newest proof, and that which B has stored. B's proofs arrive at once.
    signed: u64,
    transferred: [u64; 2],
    /// A's proof in its only backup.
    backup: u64,
    is_restored: bool,
    /// Each with whether B had restarted. They can be submitted at any later time, and any number of times.
    consents: Vec<(Withdrawal, bool)>,
    has_peer_restarted: bool,
    agreement: Option<[Msat; 2]>,
    payouts: Option<[Msat; 2]>,
    is_violation_reported: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    AdvanceTick,
    ReceiveHeartbeat {
        node: usize,
    },
    ExpireByLocalClock,
    Deposit,
    AcknowledgeDeposits,
    RequestWithdrawal,
    ApplyWithdrawal {
        consent_index: usize,
    },
    SignProof,
    DeliverProof,
    PayBack,
    Disconnect,
    Reestablish {
        claims_gap: bool,
    },
    RestartPeer,
    BackUp,
    /// A restart, or a start from the backup or from an empty disk.
    RestartWithdrawer {
        proof: u64,
    },
    AgreeToClose,
    CloseCooperatively,
    ForceClose {
        transferred: [u64; 2],
    },
}

pub(crate) fn create_check(is_withdrawer_honest: bool, max_consent_count: u64) -> Box<dyn Check> {
    Box::new(SpliceModel { is_withdrawer_honest, max_consent_count, removed_rule: None })
}

pub(crate) fn list_mutants() -> [Box<dyn Check>; 13] {
    [
        (Rule::DepositAwaitsAcknowledgement, true),
        (Rule::SessionNeedsKnownWithdrawals, true),
        (Rule::WithdrawerReserves, true),
        (Rule::SessionRepeatsReservation, true),
        (Rule::UnfundedProofIsDropped, true),
        (Rule::AgreementOmitsSplices, true),
        (Rule::ConsentNeedsBalance, false),
        (Rule::UpdateRespectsReservation, false),
        (Rule::RebuildRespectsReservation, false),
        (Rule::ExpiryNeedsHeartbeat, false),
        (Rule::WithdrawalExpires, false),
        (Rule::WithdrawalNamesPreviousTotal, false),
        (Rule::ConsentNamesIncarnation, false),
    ]
    .map(|(rule, is_withdrawer_honest)| {
        Box::new(SpliceModel { is_withdrawer_honest, max_consent_count: 1, removed_rule: Some(rule) }) as _
    })
}

fn compute_balances(totals: &SpliceTotals, transferred: [u64; 2]) -> [i128; 2] {
    let (funding, sent) = (totals.compute_funding(DEPOSITS), i128::from(transferred[A]) - i128::from(transferred[B]));
    [funding[A] - sent, funding[B] + sent]
}

fn build_evidence(transferred: [u64; 2]) -> [DirectionEvidence; 2] {
    Side::BOTH.map(|payer| {
        let mut direction = DirectionEvidence::initial(SCID, payer);
        let header = &mut direction.proof.header.body;
        (header.sequence, header.transferred) = (transferred[payer.index()], Msat(transferred[payer.index()]));
        direction
    })
}

impl View {
    fn compute_reserved_amount(&self) -> i128 {
        self.reservation.compute_amount(self.totals.withdrawn[A]).0.into()
    }

    fn reserve_funds(&mut self, reservation: WithdrawalReservation) {
        self.reservation = self.reservation.merge(reservation, self.totals.withdrawn[A]);
    }
}

impl SpliceModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Returns whether A may sign away 1 msat more.
    fn can_spend(&self, state: &State) -> bool {
        let view = &state.views[A];
        let mut balance = compute_balances(&view.totals, [state.signed, state.transferred[B]])[A];
        if self.has_rule(Rule::DepositAwaitsAcknowledgement) {
            balance -= i128::from(view.totals.deposited[A].saturating_sub(state.acknowledged_deposits).0);
        }
        if self.has_rule(Rule::WithdrawerReserves) {
            balance -= view.compute_reserved_amount();
        }
        balance > 0 || !self.is_withdrawer_honest
    }

    /// Makes B judge A's proof `transferred`. `rule` makes it respect the reservation.
    fn receive_proof(&self, state: &mut State, transferred: u64, rule: Rule) {
        let view = &state.views[B];
        let balance = compute_balances(&view.totals, [transferred, state.transferred[B]])[A];
        let reserved = view.compute_reserved_amount();
        if reserved > 0 && balance < reserved && self.has_rule(rule) {
            state.is_session_active = false;
        } else if balance < 0 {
            state.is_violation_reported = true;
        } else {
            state.transferred[A] = transferred;
        }
    }

    fn request_withdrawal(&self, state: &mut State) -> Option<()> {
        let withdrawal = Withdrawal {
            scid: SCID,
            side: Side::First,
            amount: Msat(1),
            previous_total: state.views[A].totals.withdrawn[A],
            sequences: state.transferred,
            expiry: Tick(state.tick + 1),
        };
        let (view, reservation) = (&state.views[B], WithdrawalReservation::new(&withdrawal));
        let amount = i128::from(reservation.compute_amount(view.totals.withdrawn[A]).0);
        let is_funded = (1..=compute_balances(&view.totals, state.transferred)[A]).contains(&amount);
        // The request follows A's updates on the connection.
        let is_in_order = state.signed == state.transferred[A] || !self.is_withdrawer_honest;
        (is_in_order && self.can_spend(state) && (is_funded || !self.has_rule(Rule::ConsentNeedsBalance))).then(|| {
            state.views.iter_mut().for_each(|view| view.reserve_funds(reservation));
            state.consents.push((withdrawal, state.has_peer_restarted));
        })
    }

    fn apply_withdrawal(&self, state: &mut State, consent_index: usize) {
        let (withdrawal, has_peer_restarted) = state.consents[consent_index];
        if (state.tick < withdrawal.expiry.0 || !self.has_rule(Rule::WithdrawalExpires))
            && (withdrawal.previous_total == state.totals.withdrawn[A]
                || !self.has_rule(Rule::WithdrawalNamesPreviousTotal))
            && (has_peer_restarted == state.has_peer_restarted || !self.has_rule(Rule::ConsentNamesIncarnation))
        {
            state.totals.add_withdrawal(&withdrawal);
        }
    }

    fn start_session(&self, state: &mut State, claims_gap: bool) -> Option<()> {
        let [withdrawer, peer] = state.views;
        let unseen_amount = peer.totals.withdrawn[A].saturating_sub(withdrawer.totals.withdrawn[A]);
        if i128::from(unseen_amount.0) > withdrawer.compute_reserved_amount()
            && self.is_withdrawer_honest
            && self.has_rule(Rule::SessionNeedsKnownWithdrawals)
        {
            return None;
        }
        // With unequal counts, B refuses a rebuild and a proof that it finds unfunded, and A refuses with a stale disk.
        let is_stale =
            state.signed < state.transferred[A] || (state.is_restored && state.signed > state.transferred[A]);
        let is_peer_behind = compute_balances(&peer.totals, [state.signed, state.transferred[B]])[A] < 0;
        if withdrawer.totals.count != peer.totals.count && (claims_gap || is_stale || is_peer_behind) {
            return None;
        }
        (state.is_session_active, state.acknowledged_deposits) = (true, peer.totals.deposited[A]);
        if self.has_rule(Rule::SessionRepeatsReservation) {
            state.views[A].reserve_funds(peer.reservation);
        }
        let is_unfunded = compute_balances(&withdrawer.totals, [state.signed, state.transferred[B]])[A]
            < peer.compute_reserved_amount();
        if claims_gap {
            self.receive_proof(state, state.signed.max(state.transferred[A]), Rule::RebuildRespectsReservation);
        } else if state.signed < state.transferred[A]
            || (state.is_restored && is_unfunded && self.has_rule(Rule::UnfundedProofIsDropped))
        {
            state.signed = state.transferred[A];
        }
        Some(())
    }

    fn sign_agreement(&self, state: &State) -> [Msat; 2] {
        let mut channel = Channel::new(SCID, Side::First, DEPOSITS);
        [channel.outgoing, channel.incoming] = build_evidence(state.transferred);
        let payouts = channel.compute_agreed_payouts();
        if self.has_rule(Rule::AgreementOmitsSplices) { payouts } else { state.views[B].totals.adjust_payouts(payouts) }
    }
}

impl Model for SpliceModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        if state.payouts.is_some() || state.is_violation_reported {
            return;
        }
        actions.extend([AdvanceTick, ExpireByLocalClock, ReceiveHeartbeat { node: A }, ReceiveHeartbeat { node: B }]);
        if state.totals.count < MAX_SPLICE_COUNT {
            actions.push(Deposit);
            actions.extend((0..state.consents.len()).map(|consent_index| ApplyWithdrawal { consent_index }));
        }
        actions.extend((!state.has_peer_restarted).then_some(RestartPeer));
        if self.is_withdrawer_honest {
            actions.extend([BackUp, RestartWithdrawer { proof: state.signed }]);
            if !state.is_restored {
                actions.push(RestartWithdrawer { proof: 0 });
            }
            actions.push(RestartWithdrawer { proof: state.backup });
            actions.push(ForceClose { transferred: state.transferred });
        } else {
            let pairs =
                (0..=state.transferred[A]).flat_map(|sent| (0..=state.transferred[B]).map(move |back| [sent, back]));
            actions.extend(pairs.map(|transferred| ForceClose { transferred }));
        }
        if state.agreement.is_some() {
            actions.push(CloseCooperatively);
        } else if state.is_session_active {
            actions.extend([AcknowledgeDeposits, SignProof, DeliverProof, PayBack, Disconnect, AgreeToClose]);
            actions.extend(((state.consents.len() as u64) < self.max_consent_count).then_some(RequestWithdrawal));
        } else {
            actions.push(Reestablish { claims_gap: false });
            actions.extend((!self.is_withdrawer_honest).then_some(Reestablish { claims_gap: true }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let new_view = View { totals: state.totals, ..View::default() };
        match action {
            Action::AdvanceTick => next.tick = self.max_consent_count.min(state.tick + 1),
            Action::ReceiveHeartbeat { node } => {
                let reservation = Some(state.views[node].reservation).filter(|entry| state.tick < entry.expiry.0);
                next.views[node] = View { reservation: reservation.unwrap_or_default(), ..new_view };
            }
            Action::ExpireByLocalClock => {
                if state.tick >= state.views[B].reservation.expiry.0 && !self.has_rule(Rule::ExpiryNeedsHeartbeat) {
                    next.views[B].reservation = WithdrawalReservation::default();
                }
            }
            Action::Deposit => next.totals.add_deposit(Side::First, Msat(1)),
            Action::AcknowledgeDeposits => next.acknowledged_deposits = state.views[B].totals.deposited[A],
            Action::RequestWithdrawal => self.request_withdrawal(&mut next)?,
            Action::ApplyWithdrawal { consent_index } => self.apply_withdrawal(&mut next, consent_index),
            Action::SignProof => next.signed += u64::from(state.signed < MAX_TRANSFERRED[A] && self.can_spend(state)),
            Action::DeliverProof if state.signed > state.transferred[A] => {
                self.receive_proof(&mut next, state.transferred[A] + 1, Rule::UpdateRespectsReservation)
            }
            Action::DeliverProof => {}
            Action::PayBack => next.transferred[B] = MAX_TRANSFERRED[B].min(state.transferred[B] + 1),
            Action::Disconnect => next.is_session_active = false,
            Action::Reestablish { claims_gap } => self.start_session(&mut next, claims_gap)?,
            Action::RestartPeer => {
                (next.views[B], next.has_peer_restarted, next.is_session_active) = (new_view, true, false)
            }
            Action::BackUp if !state.is_restored => next.backup = state.signed,
            Action::BackUp => {}
            Action::RestartWithdrawer { proof } => {
                next.is_restored |= proof != state.signed;
                (next.views[A], next.signed, next.is_session_active) = (new_view, proof, false);
            }
            Action::AgreeToClose if state.signed == state.transferred[A] => {
                next.agreement = Some(self.sign_agreement(state))
            }
            Action::AgreeToClose => {}
            Action::CloseCooperatively => {
                let agreed = state.agreement?;
                let is_adjusted = self.has_rule(Rule::AgreementOmitsSplices);
                let payouts = if is_adjusted { state.totals.adjust_payouts(agreed) } else { agreed };
                let is_valid = payouts[A].checked_add(payouts[B]) == Some(state.totals.compute_capacity(DEPOSITS));
                // An agreement that the ledger refuses would leave only a force-close.
                next.is_violation_reported = !is_valid;
                next.payouts = is_valid.then_some(payouts);
            }
            Action::ForceClose { transferred } => {
                let submissions = [transferred, state.transferred].map(build_evidence);
                next.payouts = Some(compute_payouts(state.totals.compute_funding(DEPOSITS), &submissions, |_| false));
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("the capacity covers both balances", |_, state| {
                compute_balances(&state.totals, state.transferred).iter().all(|balance| *balance >= 0)
            }),
            Property::<Self>::always("a close pays each end its balance", |_, state| {
                let balances = compute_balances(&state.totals, state.transferred);
                state.payouts.is_none_or(|payouts| payouts.map(|payout| i128::from(payout.0)) == balances)
            }),
            Property::<Self>::always("honest ends need no force-close", |model, state| {
                !model.is_withdrawer_honest || !state.is_violation_reported
            }),
            Property::<Self>::sometimes("A withdraws after a payment of B, and then closes", |model, state| {
                state.totals.withdrawn[A].0 == model.max_consent_count
                    && state.transferred[B] > 0
                    && state.agreement.is_some()
                    && state.payouts.is_some()
            }),
            Property::<Self>::sometimes("A spends a deposit", |_, state| {
                state.transferred[A] > DEPOSITS[A].0 + state.transferred[B]
            }),
        ]
    }
}

impl Specification for SpliceModel {
    fn is_mutant(&self) -> bool {
        self.removed_rule.is_some()
    }

    fn describe_action(&self, action: Action) -> String {
        format!("{action:?}")
    }
}

impl fmt::Display for SpliceModel {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let withdrawer = if self.is_withdrawer_honest { "an honest" } else { "a cheating" };
        write!(formatter, "splices, with {withdrawer} withdrawer, consent limit {}", self.max_consent_count)?;
        self.removed_rule.map_or(Ok(()), |rule| write!(formatter, ", without {rule:?}"))
    }
}
