//! What forwards have moved into or out of one channel, net of each other and of the splices that have undone it.

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::Msat;

#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Flow {
    /// At most one of the two is above 0.
    surplus: Msat,
    deficit: Msat,
    /// The unspent success fees of `deficit`. An inflow cancels its share, so balanced traffic pays for no action.
    income: Msat,
}

/// Returns the share of `value` that `part` has of `total`.
fn compute_share(value: Msat, part: Msat, total: Msat) -> Msat {
    Msat((u128::from(value.0) * u128::from(part.min(total).0) / u128::from(total.0.max(1))) as u64)
}

impl Flow {
    pub fn get_surplus(&self) -> Msat {
        self.surplus
    }

    pub fn get_deficit(&self) -> Msat {
        self.deficit
    }

    /// Returns the fees that `amount` of the deficit has earned.
    pub fn compute_income(&self, amount: Msat) -> Msat {
        compute_share(self.income, amount, self.deficit)
    }

    pub fn spend_income(&mut self, amount: Msat) {
        self.income = self.income.saturating_sub(amount);
    }

    pub fn refund_income(&mut self, amount: Msat) {
        self.income = self.income.saturating_add(amount);
    }

    pub fn raise_income_to(&mut self, amount: Msat) {
        self.income = self.income.max(amount);
    }

    pub fn add_outflow(&mut self, amount: Msat, fee: Msat) {
        let drained = amount.saturating_sub(self.surplus);
        self.surplus = self.surplus.saturating_sub(amount);
        self.deficit = self.deficit.saturating_add(drained);
        self.income = self.income.saturating_add(compute_share(fee, drained, amount));
    }

    /// Cancels the share of the income that `amount` has of the deficit, and at least `min_cancelled`.
    pub fn add_inflow(&mut self, amount: Msat, min_cancelled: Msat) {
        self.income =
            self.compute_income(self.deficit.saturating_sub(amount)).min(self.income.saturating_sub(min_cancelled));
        self.surplus = self.surplus.saturating_add(amount.saturating_sub(self.deficit));
        self.deficit = self.deficit.saturating_sub(amount);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_fees_of_the_net_outflow_count() {
        let mut flow = Flow::default();
        for _ in 0..100 {
            flow.add_outflow(Msat(10), Msat(1000));
            flow.add_inflow(Msat(10), Msat::ZERO);
        }
        assert_eq!(flow, Flow::default());
        flow.add_inflow(Msat(100), Msat::ZERO);
        flow.add_outflow(Msat(400), Msat(80));
        assert_eq!(flow, Flow { surplus: Msat::ZERO, deficit: Msat(300), income: Msat(60) });
        flow.add_inflow(Msat(100), Msat::ZERO);
        assert_eq!((flow.get_deficit(), flow.compute_income(Msat(50))), (Msat(200), Msat(10)));
        flow.add_inflow(Msat(1), Msat(15));
        assert_eq!(flow.income, Msat(25));
    }
}
