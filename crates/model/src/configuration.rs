//! The bounds of one check: its routes, and the faults that may occur on them.

use std::fmt;

use sablewire_proto::lock::LockKind;

use crate::rules::Rule;

pub(crate) const MAX_HOP_COUNT: usize = 4;
pub(crate) const MAX_NODE_COUNT: usize = 4;
pub(crate) const MAX_PAYMENT_COUNT: usize = 2;

/// One HTLC of a payment. Each has a channel of its own, so a hop's index also identifies that channel.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Hop {
    pub payer: usize,
    pub payee: usize,
    pub payment_index: usize,
    pub lock_index: usize,
    /// Ticks matter only relative to the expiries, so one tick stands for each interval between two of them.
    pub expiry: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rollback {
    /// The node starts with `DiskState::Stale`.
    Known,
    /// The node starts with `DiskState::Current`.
    Hidden,
}

#[derive(Clone, Debug)]
pub struct Configuration {
    routes: &'static str,
    pub(crate) hops: Vec<Hop>,
    /// For each node, the indices of the hops of which it is the payee.
    pub(crate) incoming_hops: [Vec<usize>; MAX_NODE_COUNT],
    pub(crate) outgoing_hops: [Vec<usize>; MAX_NODE_COUNT],
    /// For each payment, the index of its first hop.
    pub(crate) first_hops: Vec<usize>,
    /// The highest node index.
    pub(crate) receiver: usize,
    pub(crate) last_tick: u8,
    pub(crate) lock_kind: LockKind,
    pub(crate) cheater: Option<usize>,
    pub(crate) crashing_nodes: Vec<usize>,
    pub(crate) max_close_count: usize,
    pub(crate) can_miss_dispute_window: bool,
    pub(crate) rollback: Option<(usize, Rollback)>,
    pub(crate) has_other_channel: bool,
    pub(crate) removed_rule: Option<Rule>,
}

fn parse_node_name(name: char) -> usize {
    ('A'..).take(MAX_NODE_COUNT).position(|other| other == name).unwrap_or_else(|| panic!("node {name} is not A to D"))
}

pub(crate) fn get_node_name(node_index: usize) -> char {
    char::from(b'A' + node_index as u8)
}

impl Configuration {
    /// Returns a configuration without faults. `routes` has the node names of each payment of the one invoice, such as
    /// `"ACD+BCD"`.
    pub fn new(routes: &'static str) -> Self {
        let (mut hops, mut first_hops) = (Vec::new(), Vec::new());
        for (payment_index, route) in routes.split('+').enumerate() {
            let nodes: Vec<_> = route.chars().map(parse_node_name).collect();
            first_hops.push(hops.len());
            for (pair, expiry) in nodes.windows(2).zip((1..nodes.len() as u8).rev()) {
                hops.push(Hop { payer: pair[0], payee: pair[1], payment_index, lock_index: payment_index, expiry });
            }
        }
        assert!(
            hops.len() <= MAX_HOP_COUNT && first_hops.len() <= MAX_PAYMENT_COUNT,
            "routes {routes} exceed {MAX_HOP_COUNT} hops or {MAX_PAYMENT_COUNT} payments"
        );
        let group_hops = |get_node: fn(&Hop) -> usize| {
            std::array::from_fn(|node| (0..hops.len()).filter(|index| get_node(&hops[*index]) == node).collect())
        };
        Self {
            routes,
            incoming_hops: group_hops(|hop| hop.payee),
            outgoing_hops: group_hops(|hop| hop.payer),
            first_hops,
            receiver: hops[hops.len() - 1].payee,
            last_tick: hops.iter().map(|hop| hop.expiry).max().unwrap_or(0),
            hops,
            lock_kind: LockKind::Attempt,
            cheater: None,
            crashing_nodes: Vec::new(),
            max_close_count: 0,
            can_miss_dispute_window: false,
            rollback: None,
            has_other_channel: false,
            removed_rule: None,
        }
    }

    pub fn with_plain_lock(mut self) -> Self {
        self.hops.iter_mut().for_each(|hop| hop.lock_index = 0);
        Self { lock_kind: LockKind::Plain, ..self }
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
        Self { rollback: Some((parse_node_name(node_name), rollback)), ..self }
    }

    /// Gives the node that rolls back a channel on no route, which is verified at any time and may prove the loss.
    pub fn with_other_channel(self) -> Self {
        Self { has_other_channel: true, ..self }
    }

    pub fn without_rule(self, rule: Rule) -> Self {
        Self { removed_rule: Some(rule), ..self }
    }

    pub(crate) fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    pub(crate) fn is_honest(&self, node_index: usize) -> bool {
        !matches!(self.cheater, Some(cheater) if cheater == node_index)
    }

    pub(crate) fn can_roll_back(&self, node_index: usize) -> bool {
        matches!(self.rollback, Some((index, _)) if index == node_index)
    }
}

impl fmt::Display for Configuration {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let crashing_names: String = self.crashing_nodes.iter().copied().map(get_node_name).collect();
        let parts = [
            Some(self.routes.into()),
            (self.lock_kind == LockKind::Plain).then(|| "plain lock".into()),
            self.cheater.map(|index| format!("cheater {}", get_node_name(index))),
            self.rollback.map(|(index, rollback)| {
                let kind = if rollback == Rollback::Known { "known" } else { "hidden" };
                format!("{kind} rollback {}", get_node_name(index))
            }),
            self.has_other_channel.then(|| "other channel".into()),
            (!crashing_names.is_empty()).then(|| format!("crashes {crashing_names}")),
            (self.max_close_count > 0).then(|| format!("closes {}", self.max_close_count)),
            self.can_miss_dispute_window.then(|| "missed windows".into()),
            self.removed_rule.map(|rule| format!("without {rule:?}")),
        ];
        formatter.write_str(&parts.into_iter().flatten().collect::<Vec<String>>().join(", "))
    }
}
