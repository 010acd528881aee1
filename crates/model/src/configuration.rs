//! The bounds of one check: its routes, and the faults that may occur on them.

use std::fmt;

use sablewire_proto::lock::LockKind;

use crate::rules::Rule;

const MAX_HOP_COUNT: usize = 4;
const MAX_NODE_COUNT: usize = 5;
const MAX_PAYMENT_COUNT: usize = 2;

/// One HTLC of a payment. Each has a channel of its own, so a hop's index also identifies that channel.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Hop {
    pub payer: usize,
    pub payee: usize,
    /// The indices of the payment and of its invoice among the endpoints.
    pub payment_index: usize,
    pub invoice_index: usize,
    pub lock_index: usize,
    pub is_first: bool,
    pub is_last: bool,
    /// Ticks matter only relative to the expiries, so one tick stands for each interval between two of them.
    pub expiry: u8,
    /// A registration before this tick makes the HTLC owed. It is the claim deadline, or `expiry` for a lock without one.
    pub deadline: u8,
    /// The ledger signs an expiry statement from this tick on. Only a mutant has it differ from `deadline`.
    pub statement_tick: u8,
}

/// A sender's payment or a receiver's invoice.
#[derive(Clone, Debug)]
pub(crate) struct Endpoint {
    pub node: usize,
    pub is_invoice: bool,
    /// The payment's first hop, or the last hop of each payment of the invoice.
    pub hops: Vec<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rollback {
    /// The node starts with `DiskState::Stale`.
    Known,
    /// The node starts with `DiskState::Current`.
    Hidden,
}

#[derive(Clone, Debug)]
pub(crate) struct Configuration {
    routes: &'static str,
    pub hops: Vec<Hop>,
    /// For each node, the indices of the hops of which it is the payee.
    pub incoming_hops: [Vec<usize>; MAX_NODE_COUNT],
    pub outgoing_hops: [Vec<usize>; MAX_NODE_COUNT],
    /// The payments, and then the invoices.
    pub endpoints: Vec<Endpoint>,
    /// For each node, the indices of its endpoints.
    pub node_endpoints: [Vec<usize>; MAX_NODE_COUNT],
    /// For each payment, the index of its first hop.
    pub first_hops: Vec<usize>,
    pub last_tick: u8,
    pub lock_kind: LockKind,
    /// The incoming leg of a swap. The next hop is its outgoing leg.
    pub swap_hop: Option<usize>,
    /// The outgoing leg was paid without a registration, as in the data of storage format 3.
    pub has_unregistered_swap: bool,
    has_staggered_expiries: bool,
    pub has_deadlines: bool,
    /// The second payment is the next attempt of the first.
    pub has_retry: bool,
    /// The two payments are the parts of one attempt.
    pub has_parts: bool,
    /// No claim of the lost period has left before the rollback.
    pub has_unsent_claims: bool,
    pub cheater: Option<usize>,
    pub crashing_nodes: Vec<usize>,
    pub max_close_count: usize,
    pub can_miss_dispute_window: bool,
    pub rollback: Option<(usize, Rollback)>,
    pub max_restore_count: u8,
    pub has_two_processes: bool,
    pub has_unsynced_copy: bool,
    pub has_other_channel: bool,
    pub has_held_payments: bool,
    pub has_eager_peers: bool,
    pub removed_rule: Option<Rule>,
}

impl Hop {
    /// For a lock without a claim deadline.
    fn set_expiry(&mut self, expiry: u8) {
        self.expiry = expiry;
        self.set_deadline(expiry);
    }

    fn set_deadline(&mut self, deadline: u8) {
        (self.deadline, self.statement_tick) = (deadline, deadline);
    }
}

fn parse_node_name(name: char) -> usize {
    ('A'..).take(MAX_NODE_COUNT).position(|other| other == name).unwrap_or_else(|| panic!("node {name} is not A to E"))
}

pub(crate) fn get_node_name(node_index: usize) -> char {
    char::from(b'A' + node_index as u8)
}

/// Returns, for each node, the indices of the `items` that `get_node` assigns to it.
fn group_by_node<T>(items: &[T], get_node: fn(&T) -> usize) -> [Vec<usize>; MAX_NODE_COUNT] {
    std::array::from_fn(|node| (0..items.len()).filter(|&index| get_node(&items[index]) == node).collect())
}

impl Configuration {
    /// Returns a configuration without faults. `routes` has the node names of each payment, such as `"ACD+BCD"`.
    /// Payments to one node pay one invoice.
    pub fn new(routes: &'static str) -> Self {
        let paths: Vec<Vec<_>> = routes.split('+').map(|route| route.chars().map(parse_node_name).collect()).collect();
        let (mut hops, mut first_hops) = (Vec::new(), Vec::new());
        let mut endpoints: Vec<_> =
            paths.iter().map(|nodes| Endpoint { node: nodes[0], is_invoice: false, hops: Vec::new() }).collect();
        for (payment_index, nodes) in paths.iter().enumerate() {
            let (hop_count, receiver) = (nodes.len() - 1, nodes[nodes.len() - 1]);
            if !endpoints.last().is_some_and(|endpoint| endpoint.is_invoice && endpoint.node == receiver) {
                endpoints.push(Endpoint { node: receiver, is_invoice: true, hops: Vec::new() });
            }
            let invoice_index = endpoints.len() - 1;
            first_hops.push(hops.len());
            endpoints[payment_index].hops.push(hops.len());
            hops.extend((0..hop_count).map(|position| Hop {
                payer: nodes[position],
                payee: nodes[position + 1],
                payment_index,
                invoice_index,
                lock_index: payment_index,
                is_first: position == 0,
                is_last: position + 1 == hop_count,
                expiry: (hop_count - position) as u8,
                deadline: (hop_count - position) as u8,
                statement_tick: (hop_count - position) as u8,
            }));
            endpoints[invoice_index].hops.push(hops.len() - 1);
        }
        assert!(
            hops.len() <= MAX_HOP_COUNT && first_hops.len() <= MAX_PAYMENT_COUNT,
            "routes {routes} exceed {MAX_HOP_COUNT} hops or {MAX_PAYMENT_COUNT} payments"
        );
        Self {
            routes,
            incoming_hops: group_by_node(&hops, |hop| hop.payee),
            outgoing_hops: group_by_node(&hops, |hop| hop.payer),
            node_endpoints: group_by_node(&endpoints, |endpoint| endpoint.node),
            endpoints,
            first_hops,
            last_tick: hops.iter().map(|hop| hop.expiry).max().unwrap_or(0),
            hops,
            lock_kind: LockKind::Attempt,
            swap_hop: None,
            has_unregistered_swap: false,
            has_staggered_expiries: false,
            has_deadlines: false,
            has_retry: false,
            has_parts: false,
            has_unsent_claims: false,
            cheater: None,
            crashing_nodes: Vec::new(),
            max_close_count: 0,
            can_miss_dispute_window: false,
            rollback: None,
            max_restore_count: 0,
            has_two_processes: false,
            has_unsynced_copy: false,
            has_other_channel: false,
            has_held_payments: false,
            has_eager_peers: false,
            removed_rule: None,
        }
    }

    pub fn with_plain_lock(mut self) -> Self {
        self.hops.iter_mut().for_each(|hop| hop.lock_index = 0);
        Self { lock_kind: LockKind::Plain, ..self }
    }

    /// Lets each hop of the first payment expire one tick later.
    pub fn with_staggered_expiries(self) -> Self {
        Self { has_staggered_expiries: true, ..self.delay_first_payment(1) }
    }

    /// Gives the first payment a claim deadline at the expiry of its last hop, and the second one a tick later.
    pub fn with_deadlines(mut self) -> Self {
        for hop in &mut self.hops {
            hop.expiry += hop.payment_index as u8;
            hop.set_deadline(1 + hop.payment_index as u8);
            self.last_tick = self.last_tick.max(hop.expiry);
        }
        Self { has_deadlines: true, ..self }
    }

    /// Lets every hop expire at least one tick after its claim deadline.
    pub fn with_early_deadlines(self) -> Self {
        let mut configuration = Self { has_staggered_expiries: true, ..self.with_deadlines() };
        configuration.hops.iter_mut().for_each(|hop| hop.expiry += 1);
        Self { last_tick: configuration.last_tick + 1, ..configuration }
    }

    /// Makes the second payment the attempt that its sender starts when the first one has failed.
    pub fn with_retry(self) -> Self {
        assert_eq!(self.endpoints[0].node, self.endpoints[1].node, "the routes {} need one sender", self.routes);
        Self { has_retry: true, ..self.with_deadlines() }
    }

    /// Makes the two payments the parts of one attempt, with one lock and one claim deadline.
    pub fn with_parts(mut self) -> Self {
        assert_eq!(self.endpoints[0].node, self.endpoints[1].node, "the routes {} need one sender", self.routes);
        for hop in &mut self.hops {
            hop.lock_index = 0;
            hop.set_deadline(1);
        }
        Self { has_deadlines: true, has_parts: true, ..self }
    }

    /// A claim on its way delays every answer of the registry, and so hides what a restored node does without one.
    pub fn with_unsent_claims(self) -> Self {
        Self { has_unsent_claims: true, ..self }
    }

    /// Makes the two payments the legs of a swap. The first one's receiver sends the second, and learns the preimage
    /// from it.
    pub fn with_swap(self) -> Self {
        let hop = self.first_hops[1] - 1;
        let (incoming, outgoing) = (self.hops[hop], self.hops[hop + 1]);
        assert_eq!(
            incoming.payee, outgoing.payer,
            "the second of the routes {} must start at the first one's end",
            self.routes
        );
        Self { swap_hop: Some(hop), ..self.with_plain_lock().delay_first_payment(outgoing.expiry) }
    }

    pub fn with_unregistered_swap(self) -> Self {
        Self { has_unregistered_swap: true, ..self.with_swap() }
    }

    pub fn with_cheater(self, node_name: char) -> Self {
        Self { cheater: Some(parse_node_name(node_name)), ..self }
    }

    /// Lets each of `node_names` crash any number of times.
    pub fn with_crashes(self, node_names: &str) -> Self {
        Self { crashing_nodes: node_names.chars().map(parse_node_name).collect(), ..self }
    }

    /// Lets any `max_close_count` channels be force-closed in one execution.
    pub fn with_closes(self, max_close_count: usize) -> Self {
        Self { max_close_count, ..self }
    }

    /// Lets the ledger pay out a channel with the evidence of one end.
    pub fn with_missed_dispute_windows(self) -> Self {
        Self { can_miss_dispute_window: true, ..self }
    }

    /// Lets the disk of `node_name` return once to any earlier state.
    pub fn with_rollback(self, node_name: char, rollback: Rollback) -> Self {
        Self { rollback: Some((parse_node_name(node_name), rollback)), max_restore_count: 1, ..self }
    }

    /// Lets that disk return a second time: to the same backup, to a later one, or to the fork that it abandoned.
    pub fn with_two_restores(self) -> Self {
        Self { max_restore_count: 2, ..self }
    }

    /// Starts the backup as a second process. The first one loses the ledger, and keeps its peers until they fence it.
    pub fn with_two_processes(self) -> Self {
        Self { has_two_processes: true, ..self }
    }

    /// Makes the backup a copy with one unsynced write, which a power loss then drops from the original.
    pub fn with_unsynced_copy(self) -> Self {
        Self { has_unsynced_copy: true, ..self }
    }

    /// Gives the node that rolls back a channel on no route, which is verified at any time and may prove the loss.
    pub fn with_other_channel(self) -> Self {
        Self { has_other_channel: true, ..self }
    }

    /// Bounds the search: it starts when the receivers hold all payments, with a backup from before them.
    pub fn with_held_payments(self) -> Self {
        Self { has_held_payments: true, ..self }
    }

    /// Bounds the search: the nodes that cannot roll back take their guaranteed steps without delay.
    pub fn with_eager_peers(self) -> Self {
        Self { has_eager_peers: true, ..self }
    }

    /// Without the rules for a swap's lock and expiry, its counterparty chooses them.
    pub fn without_rule(mut self, rule: Rule) -> Self {
        match (rule, self.swap_hop) {
            (Rule::SwapLegHasPlainLock, Some(hop)) => {
                self.hops[hop + 1..].iter_mut().for_each(|hop| hop.lock_index = 1)
            }
            (Rule::SwapLegExpiresFirst, Some(hop)) => {
                let expiry = self.hops[hop].expiry + 1;
                self.hops[hop + 1].set_expiry(expiry);
                self.last_tick = self.last_tick.max(expiry);
            }
            (Rule::PartsShareLock, _) => self.hops.iter_mut().for_each(|hop| hop.lock_index = hop.payment_index),
            (Rule::RegistrationPrecedesDeadline, _) => self.hops.iter_mut().for_each(|hop| hop.deadline = hop.expiry),
            _ => {}
        }
        Self { removed_rule: Some(rule), ..self }
    }

    pub fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    pub fn is_honest(&self, node_index: usize) -> bool {
        !matches!(self.cheater, Some(cheater) if cheater == node_index)
    }

    pub fn can_roll_back(&self, node_index: usize) -> bool {
        matches!(self.rollback, Some((index, _)) if index == node_index)
    }

    pub fn is_outgoing_swap_leg(&self, hop: usize) -> bool {
        self.swap_hop.is_some_and(|incoming_hop| incoming_hop + 1 == hop)
    }

    /// Returns whether `hop` is an outgoing leg that is paid only if its lock is registered.
    pub fn is_registered_swap_leg(&self, hop: usize) -> bool {
        self.is_outgoing_swap_leg(hop) && !self.has_unregistered_swap
    }

    /// Lists the hops of which `node_index` is either end.
    pub fn list_adjacent_hops(&self, node_index: usize) -> impl Iterator<Item = usize> {
        self.incoming_hops[node_index].iter().chain(&self.outgoing_hops[node_index]).copied()
    }

    fn delay_first_payment(mut self, tick_count: u8) -> Self {
        self.hops
            .iter_mut()
            .filter(|hop| hop.payment_index == 0)
            .for_each(|hop| hop.set_expiry(hop.expiry + tick_count));
        Self { last_tick: self.last_tick.max(self.hops[0].expiry), ..self }
    }
}

impl fmt::Display for Configuration {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let crashing_names: String = self.crashing_nodes.iter().copied().map(get_node_name).collect();
        let parts = [
            Some(self.routes.into()),
            (self.lock_kind == LockKind::Plain).then(|| self.swap_hop.map_or("plain lock", |_| "swap").into()),
            self.has_unregistered_swap.then(|| "format 3".into()),
            match (self.has_deadlines, self.has_staggered_expiries) {
                (true, true) => Some("early deadlines".into()),
                (true, false) => Some("deadlines".into()),
                (false, true) => Some("staggered".into()),
                (false, false) => None,
            },
            self.has_retry.then(|| "retry".into()),
            self.has_parts.then(|| "parts".into()),
            self.has_unsent_claims.then(|| "unsent claims".into()),
            self.cheater.map(|index| format!("cheater {}", get_node_name(index))),
            self.rollback.map(|(index, rollback)| {
                let kind = if rollback == Rollback::Known { "known" } else { "hidden" };
                format!("{kind} rollback {}", get_node_name(index))
            }),
            (self.max_restore_count == 2).then(|| "two restores".into()),
            self.has_two_processes.then(|| "two processes".into()),
            self.has_unsynced_copy.then(|| "unsynced copy".into()),
            self.has_other_channel.then(|| "other channel".into()),
            (!crashing_names.is_empty()).then(|| format!("crashes {crashing_names}")),
            (self.max_close_count > 0).then(|| format!("closes {}", self.max_close_count)),
            self.can_miss_dispute_window.then(|| "missed windows".into()),
            self.has_held_payments.then(|| "held".into()),
            self.has_eager_peers.then(|| "eager peers".into()),
            self.removed_rule.map(|rule| format!("without {rule:?}")),
        ];
        formatter.write_str(&parts.into_iter().flatten().collect::<Vec<String>>().join(", "))
    }
}
