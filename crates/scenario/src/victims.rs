//! The rows that promise 5 protects. The set follows from the scenario files alone.

use foldhash::HashSet;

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
