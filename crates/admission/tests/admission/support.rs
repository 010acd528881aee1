//! Forwarders in a line. A route lists channel ids, and forwarder `i` sits between its channels `i` and `i + 1`.

use sablewire_admission::*;

pub const LIMIT_MSAT: u64 = 10_000_000_000;
pub const TARGET: u64 = 2;

pub fn build_request() -> Request {
    Request {
        now_ms: 0,
        incoming: Some(build_link(1)),
        outgoing: build_link(TARGET),
        amount_msat: 1_000_000,
        base_fee_msat: 1000,
        fee_rate_ppm: 0,
        remaining_ticks: 200,
        max_hold_ticks: 8,
        short_hold_ms: 14_000,
        tick_ms: 25,
        is_endorsed: true,
        headroom: Headroom::UNLIMITED,
        slot_limit: 483,
        balance_msat: LIMIT_MSAT,
        max_in_flight_msat: LIMIT_MSAT,
        incoming_slot_limit: 483,
        incoming_liquidity_limit_msat: LIMIT_MSAT,
        unsettled_counts: UnsettledCounts::ZERO,
    }
}

pub fn build_link(channel_id: u64) -> Link {
    Link { peer: channel_id.to_le_bytes().repeat(4).try_into().unwrap(), channel_id }
}

pub struct Line(pub [Admission; 3]);

impl Line {
    pub fn new(policy: PolicyKind) -> Self {
        Self::from_config(AdmissionConfig { policy, ..AdmissionConfig::default() })
    }

    pub fn from_config(config: AdmissionConfig) -> Self {
        Self([(); 3].map(|()| Admission::new(config.clone(), Reputation::default())))
    }

    pub fn add_htlc(&mut self, route: &[u64], template: &Request) -> Result<Vec<Grant>, Refusal> {
        let (mut request, mut grants) = (template.clone(), Vec::new());
        for (node, hop) in self.0.iter().zip(route.windows(2)) {
            (request.incoming, request.outgoing) = (Some(build_link(hop[0])), build_link(hop[1]));
            let grant = node.evaluate(&request)?;
            (request.is_endorsed, request.headroom) = (grant.is_endorsed, grant.headroom);
            grants.push(grant);
        }
        self.0.iter_mut().zip(&grants).for_each(|(node, grant)| node.occupy(grant));
        Ok(grants)
    }

    pub fn resolve_htlc(&mut self, grants: &[Grant], hold_ms: u64, is_fulfilled: bool) {
        self.resolve_htlc_at(grants, 0, hold_ms, is_fulfilled);
    }

    pub fn resolve_htlc_at(&mut self, grants: &[Grant], now_ms: u64, hold_ms: u64, is_fulfilled: bool) {
        for (node, grant) in self.0.iter_mut().zip(grants) {
            node.resolve(grant, &Resolution { now_ms, hold_ms, is_fulfilled, was_peer_offline: false });
            if is_fulfilled {
                let settlement = Settlement { now_ms, delay_ms: 0, is_paid: true, was_peer_offline: false };
                node.record_settlement(grant, &settlement);
            }
        }
    }

    pub fn settle_payments(&mut self, route: &[u64], payment_count: usize) {
        self.settle_payments_with_amount(route, payment_count, build_request().amount_msat);
    }

    pub fn settle_payments_with_amount(&mut self, route: &[u64], payment_count: usize, amount_msat: u64) {
        for _ in 0..payment_count {
            let grants = self.add_htlc(route, &Request { amount_msat, ..build_request() }).unwrap();
            self.resolve_htlc(&grants, 10, true);
        }
    }

    /// Adds HTLCs until one is refused or the target reaches a hard limit.
    pub fn fill_route(&mut self, route: &[u64], template: &Request) -> Vec<Vec<Grant>> {
        let add_htlc = || {
            let usage = self.0[0].describe_peer([TARGET], 0).outgoing_usage;
            let fits = usage.htlc_count < template.slot_limit && usage.amount_msat + template.amount_msat <= LIMIT_MSAT;
            fits.then(|| self.add_htlc(route, template).ok()).flatten()
        };
        std::iter::from_fn(add_htlc).collect()
    }
}
