//! The model of the reservations of one invoice with a plain lock: two payers, three attempts and one registration.
//!
//! It checks what the model of payments excuses: that one registration never makes two first hops owed.

use std::fmt;

use stateright::{Model, Property};

use crate::check::{Check, Specification};

const LAST_TICK: u8 = 3;
const ATTEMPT_COUNT: usize = 3;
const PAYER_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    /// A sender adds a plain lock only after a grant.
    PlainLockNeedsGrant,
    /// That lock expires no later than the reservation.
    LockEndsWithReservation,
    /// The receiver refuses another payer until the reservation ends.
    ReservationIsExclusive,
    /// A renewal never shortens it, because a delayed request can arrive after a later one.
    RenewalKeepsEnd,
    /// The receiver stores it before the grant.
    ReservationIsDurable,
    /// After a data loss, a node is another payer.
    RestoredPayerHasNewId,
    /// A grant in a backup is not used.
    RestoredGrantIsUnused,
}

#[derive(Clone, Debug)]
struct ReservationModel {
    removed_rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Reservation {
    payer_id: usize,
    end_tick: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Idle,
    Requested(Reservation),
    Granted(Reservation),
    Sent {
        htlc_index: usize,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    tick: u8,
    phases: [Phase; PAYER_COUNT],
    /// Of payer 0, which is restored at most once.
    backup: Phase,
    is_restored: bool,
    /// A request whose sender has given up, and which can still arrive.
    delayed_request: Option<Reservation>,
    /// The expiry of each first hop, or `None` once its release has reached the payer.
    expiries: Vec<Option<u8>>,
    reservation: Reservation,
    accepted_index: Option<usize>,
    registration_tick: Option<u8>,
}

/// `payer` is an index of `State::phases`.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    AdvanceTick,
    Request { payer: usize, end_tick: u8 },
    Grant { payer: usize },
    GrantDelayedRequest,
    Send { payer: usize, expiry: u8 },
    EndAttempt { payer: usize },
    Accept { htlc_index: usize },
    Register,
    ReopenInvoice,
    CrashReceiver,
    BackUpPayer,
    RestorePayer,
}

pub(crate) fn create_check() -> Box<dyn Check> {
    Box::new(ReservationModel { removed_rule: None })
}

pub(crate) fn list_mutants() -> [Box<dyn Check>; 7] {
    [
        Rule::PlainLockNeedsGrant,
        Rule::LockEndsWithReservation,
        Rule::ReservationIsExclusive,
        Rule::RenewalKeepsEnd,
        Rule::ReservationIsDurable,
        Rule::RestoredPayerHasNewId,
        Rule::RestoredGrantIsUnused,
    ]
    .map(|rule| Box::new(ReservationModel { removed_rule: Some(rule) }) as _)
}

impl State {
    fn is_owed(&self, htlc_index: usize) -> bool {
        self.registration_tick.is_some() && self.registration_tick < self.expiries[htlc_index]
    }

    fn is_unexpired(&self, htlc_index: usize) -> bool {
        Some(self.tick) < self.expiries[htlc_index]
    }
}

impl ReservationModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Returns whether the receiver grants `request`.
    fn reserve_invoice(&self, state: &mut State, mut request: Reservation) -> bool {
        let is_taken = state.reservation.payer_id != request.payer_id && state.tick < state.reservation.end_tick;
        if state.accepted_index.is_some() || (is_taken && self.has_rule(Rule::ReservationIsExclusive)) {
            return false;
        }
        if self.has_rule(Rule::RenewalKeepsEnd) {
            request.end_tick = request.end_tick.max(state.reservation.end_tick);
        }
        state.reservation = request;
        true
    }
}

impl Model for ReservationModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([
            AdvanceTick,
            GrantDelayedRequest,
            Register,
            ReopenInvoice,
            CrashReceiver,
            BackUpPayer,
            RestorePayer,
        ]);
        actions.extend((0..state.expiries.len()).map(|htlc_index| Accept { htlc_index }));
        for payer in 0..PAYER_COUNT {
            actions.extend([Grant { payer }, EndAttempt { payer }]);
            for tick in state.tick + 1..=LAST_TICK {
                actions.extend([Request { payer, end_tick: tick }, Send { payer, expiry: tick }]);
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::AdvanceTick => next.tick = LAST_TICK.min(state.tick + 1),
            Action::Request { payer, end_tick } if state.phases[payer] == Phase::Idle => {
                let has_new_id = payer == 0 && state.is_restored && self.has_rule(Rule::RestoredPayerHasNewId);
                let payer_id = if has_new_id { PAYER_COUNT } else { payer };
                next.phases[payer] = Phase::Requested(Reservation { payer_id, end_tick });
            }
            Action::Grant { payer } => {
                if let Phase::Requested(request) = state.phases[payer]
                    && (self.reserve_invoice(&mut next, request) || !self.has_rule(Rule::PlainLockNeedsGrant))
                {
                    next.phases[payer] = Phase::Granted(request);
                }
            }
            Action::GrantDelayedRequest => {
                let request = next.delayed_request.take()?;
                self.reserve_invoice(&mut next, request);
            }
            Action::Send { payer, expiry } if state.expiries.len() < ATTEMPT_COUNT => {
                if let Phase::Granted(reservation) = state.phases[payer]
                    && (expiry <= reservation.end_tick || !self.has_rule(Rule::LockEndsWithReservation))
                {
                    next.phases[payer] = Phase::Sent { htlc_index: state.expiries.len() };
                    next.expiries.push(Some(expiry));
                }
            }
            Action::EndAttempt { payer } => match std::mem::take(&mut next.phases[payer]) {
                Phase::Sent { htlc_index } if state.accepted_index == Some(htlc_index) => return None,
                Phase::Sent { htlc_index } => next.expiries[htlc_index] = None,
                Phase::Requested(request) => next.delayed_request = Some(request),
                Phase::Idle | Phase::Granted(_) => {}
            },
            Action::Accept { htlc_index } if state.is_unexpired(htlc_index) => {
                _ = next.accepted_index.get_or_insert(htlc_index)
            }
            Action::Register if state.is_unexpired(state.accepted_index?) => {
                _ = next.registration_tick.get_or_insert(state.tick)
            }
            Action::ReopenInvoice
                if !state.is_unexpired(state.accepted_index?) && state.registration_tick.is_none() =>
            {
                next.accepted_index = None;
            }
            Action::CrashReceiver if !self.has_rule(Rule::ReservationIsDurable) => {
                next.reservation = Reservation::default()
            }
            Action::BackUpPayer if !state.is_restored => next.backup = state.phases[0],
            Action::RestorePayer if !state.is_restored => {
                next.is_restored = true;
                next.phases[0] = match std::mem::take(&mut next.backup) {
                    Phase::Requested(_) | Phase::Granted(_) if self.has_rule(Rule::RestoredGrantIsUnused) => {
                        Phase::Idle
                    }
                    phase => phase,
                };
            }
            _ => {}
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("one first hop is owed at most", |_, state| {
                (0..state.expiries.len()).filter(|index| state.is_owed(*index)).count() <= 1
            }),
            Property::<Self>::sometimes("a restored payer pays after an HTLC has expired", |_, state| {
                state.reservation.payer_id == PAYER_COUNT
                    && matches!(state.phases[0], Phase::Sent { htlc_index: index @ 1.. } if state.is_owed(index))
                    && state.expiries[0].is_some()
            }),
        ]
    }
}

impl Specification for ReservationModel {
    fn is_mutant(&self) -> bool {
        self.removed_rule.is_some()
    }

    fn describe_action(&self, action: Action) -> String {
        format!("{action:?}")
    }
}

impl fmt::Display for ReservationModel {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("reservations")?;
        self.removed_rule.map_or(Ok(()), |rule| write!(formatter, ", without {rule:?}"))
    }
}
