//! The configurations of a payment in two parts, and its property.

use crate::{
    check::Check,
    configuration::{
        Configuration,
        Rollback::{Hidden, Known},
    },
    rules::Rule,
    situations::{OUTCOME_UNKNOWN, PAYMENT, Situation},
    state::{State, Status},
    suites::check_payments,
};

const PAID_WITHOUT_LEDGER: Situation = Situation {
    name: "both parts are paid without a registration",
    matches_hop: |configuration, state, _| {
        !state.locks[0].is_registered && state.endpoints[2].status == Status::Settled && configuration.has_parts
    },
};

const PAID_BY_REGISTRATION: Situation = Situation {
    name: "a registration pays both parts",
    matches_hop: |_, state, _| state.locks[0].is_registered && state.endpoints[2].status == Status::Settled,
};

const LOST_PART_EXCEPTION: Situation = Situation {
    name: "exception: a sender that has lost its disk pays one part",
    matches_hop: |configuration, state, _| {
        configuration.is_quiescent(state) && configuration.is_paid_in_part(state) && configuration.is_part_lost(state)
    },
};

impl Configuration {
    pub(crate) fn is_every_part_or_none_paid(&self, state: &State) -> bool {
        !self.is_paid_in_part(state)
            || self.is_part_lost(state)
            || (0..self.hops.len()).any(|hop| self.is_released_htlc_claimed(state, hop))
    }

    fn is_paid_in_part(&self, state: &State) -> bool {
        self.is_paid(state, self.first_hops[0]) != self.is_paid(state, self.first_hops[1])
    }

    /// Exception: the sender has lost its disk between the deliveries of its settles, and nobody has registered in time.
    fn is_part_lost(&self, state: &State) -> bool {
        self.has_rolled_back(state, self.hops[0].payer) && !state.is_registered_in_time(&self.hops[0])
    }
}

fn create_parts(routes: &'static str) -> Configuration {
    Configuration::new(routes).with_parts()
}

pub(crate) fn list_quick_checks() -> Vec<Box<dyn Check>> {
    vec![
        check_payments(create_parts("ABC+AC"), &[PAID_WITHOUT_LEDGER, PAID_BY_REGISTRATION]),
        check_payments(create_parts("AB+AB").with_rollback('A', Known).with_held_payments(), &[LOST_PART_EXCEPTION]),
        check_payments(create_parts("AB+AB").with_rollback('B', Known).with_held_payments(), &[OUTCOME_UNKNOWN]),
    ]
}

pub(crate) fn list_full_checks() -> Vec<Box<dyn Check>> {
    let configurations = [
        create_parts("ABD+ACD"),
        create_parts("ABC+AC").with_crashes("B"),
        create_parts("ABC+AC").with_closes(1),
        create_parts("AB+AB").with_closes(2).with_missed_dispute_windows(),
        create_parts("AB+AB").with_crashes("AB").with_closes(1),
        create_parts("ABC+AC").with_cheater('B'),
        create_parts("AB+AB").with_cheater('A'),
        create_parts("AB+AB").with_cheater('B'),
        create_parts("ABC+AC").with_rollback('A', Known),
        create_parts("AB+AB").with_rollback('A', Hidden),
        create_parts("AB+AB").with_rollback('A', Known).with_closes(1),
    ];
    // These nodes make claims, and the sender does not.
    let rollbacks = [
        create_parts("ABC+AC").with_rollback('B', Known),
        create_parts("ABC+AC").with_rollback('B', Hidden),
        create_parts("ABC+AC").with_rollback('C', Known),
        create_parts("AB+AB").with_rollback('B', Hidden),
        create_parts("AB+AB").with_rollback('B', Known).with_closes(1),
    ];
    let rollbacks = rollbacks.into_iter().flat_map(|rollback| [rollback.clone(), rollback.with_unsent_claims()]);
    configurations.into_iter().chain(rollbacks).map(|configuration| check_payments(configuration, &[PAYMENT])).collect()
}

pub(crate) fn list_rules() -> Vec<(Rule, Configuration)> {
    vec![
        (Rule::PartsShareLock, create_parts("AB+AB")),
        (Rule::ReceiverAwaitsTotal, create_parts("AB+AB")),
        (Rule::SenderAwaitsEveryFulfill, create_parts("AB+AB")),
        (Rule::InvoiceAwaitsEveryPart, create_parts("AB+AB").with_rollback('A', Known).with_held_payments()),
        (
            Rule::DoubtfulPartAwaitsDeadline,
            create_parts("ABC+AC").with_rollback('C', Known).with_held_payments().with_unsent_claims(),
        ),
    ]
}
