//! The rows that promise 5 protects. The set follows from the scenario files alone.

use foldhash::{HashMap, HashSet};
use sablewire_proto::Msat;

use crate::{Channel, Outcome, Payment, PaymentClass, Scenario};

impl Payment {
    /// Returns whether this is an `honest` row that its receiver settles.
    pub fn is_honest_settle(&self) -> bool {
        self.class == PaymentClass::Honest && self.outcome == Outcome::Settle
    }
}

impl Scenario {
    /// Returns for each row whether it is a victim.
    pub fn find_victims(&self) -> Vec<bool> {
        self.payments.iter().map(self.build_victim_filter()).collect()
    }

    /// Returns the success fee that the target channels advertise for a row. Without a route, and if the targets separate
    /// its sender from its receiver, that is the fee of the cheapest target at the end that has fewer of them.
    pub fn build_target_fee_function(&self) -> impl Fn(&Payment) -> Msat + use<> {
        let list_directions = |channel: &Channel| {
            [0, 1].map(|side| ([channel.nodes[side], channel.nodes[1 - side]], channel.policies[side]))
        };
        let policies: HashMap<_, _> = self.list_target_channels().into_iter().flat_map(list_directions).collect();
        let components = self.topology.label_components(|channel| !self.target_channels.contains(&channel.scid));
        move |payment: &Payment| {
            if let Some(route) = &payment.route {
                let policies = route.windows(2).filter_map(|hop| policies.get(hop));
                return policies.map(|policy| policy.compute_success_fee(payment.amount_msat)).sum();
            }
            let ends = [payment.sender, payment.receiver].map(|node| components[node as usize]);
            if ends[0] == ends[1] {
                return Msat::ZERO;
            }
            let count_and_price = |side: usize| {
                let policies = policies.iter().filter(|(hop, _)| components[hop[side] as usize] == ends[side]);
                let fees = policies.map(|(_, policy)| policy.compute_success_fee(payment.amount_msat));
                (fees.clone().count(), fees.min().unwrap_or_default())
            };
            count_and_price(0).min(count_and_price(1)).1
        }
    }

    /// Returns a test of whether a row is a victim: an endorsed `honest` row with outcome `settle` whose route
    /// crosses a target channel or, without a route, whose endpoints the target channels separate.
    pub fn build_victim_filter(&self) -> impl Fn(&Payment) -> bool + use<> {
        let list_directions = |channel: &Channel| [channel.nodes, [channel.nodes[1], channel.nodes[0]]];
        let target_hops: HashSet<_> = self.list_target_channels().into_iter().flat_map(list_directions).collect();
        let components = self.topology.label_components(|_| true);
        let components_without_targets =
            self.topology.label_components(|channel| !self.target_channels.contains(&channel.scid));
        let depends_on_target = move |payment: &Payment| match &payment.route {
            Some(route) => {
                let payers = std::iter::once(&payment.sender).chain(route.iter());
                payers.zip(route.iter()).any(|(&payer, &payee)| target_hops.contains(&[payer, payee]))
            }
            None => {
                let (sender, receiver) = (payment.sender as usize, payment.receiver as usize);
                components[sender] == components[receiver]
                    && components_without_targets[sender] != components_without_targets[receiver]
            }
        };
        move |payment: &Payment| payment.is_honest_settle() && payment.is_endorsed() && depends_on_target(payment)
    }
}
