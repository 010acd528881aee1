//! The constants of `headroom`. journal/ablation.md has what each rule gains.

pub(crate) struct Tuning {
    // Buckets and prices.
    /// The remaining ticks above which a price grows in proportion.
    pub reference_expiry_ticks: f64,
    /// The most that it grows.
    pub max_expiry_factor: f64,
    /// The longest expiry of a burst of HTLCs. A burst's limit starts to fall at half of it.
    pub max_burst_expiry_ticks: f64,
    /// A default payment over the longest route expires sooner.
    pub long_expiry_ticks: u64,
    /// The part of the balance that HTLCs with a long expiry may hold whatever the outflow is.
    pub min_hold_share: f64,
    /// A burst leaves this many slots free.
    pub min_reserve_slot_count: f64,
    /// It also leaves this multiple of the usual load.
    pub reserve_load_factor: f64,
    /// An amount is usual up to this multiple of the channel's mean.
    pub usual_amount_factor: f64,
    /// Endorsed HTLCs get this part of the liquidity burst, because they can go on in the protected bucket.
    pub endorsed_burst_share: f64,
    /// The part of the reserve that unendorsed HTLCs may hold.
    pub congestion_share: f64,
    /// Once less than this part of the reserve is free, a pair may hold no more than is free, and only usual amounts pass.
    pub nearly_full_share: f64,
    /// Once less than this part is free, a pair's limit also counts its HTLCs of higher ranks. A sender that forges no rank
    /// stops earlier, and so leaves room for the other senders of its pair.
    pub unranked_limit_share: f64,
    /// The allowance that a slot costs, and the smallest amount, when half of that reserve is in use.
    pub allowance_per_slot: f64,
    pub allowance_per_amount: f64,
    /// The further allowance that the whole reserve of slots, and that of liquidity, would cost at that level.
    pub allowance_per_slot_reserve: f64,
    pub allowance_per_reserve: f64,
    /// Above this many slots, `allowance_per_slot` falls in inverse proportion. A jam of such a reserve must prepay.
    pub small_slot_count: f64,
    /// Below this part of the liquidity reserve, `allowance_per_amount` falls with the square root of the amount.
    pub small_portion: f64,
    /// Above this multiple of the typical amount, the prices for liquidity grow in proportion, by at most the other two factors.
    pub large_amount_factor: f64,
    pub max_size_allowance_factor: f64,
    pub max_size_collateral_factor: f64,
    /// Slots cost less collateral than liquidity, where one HTLC can spend all of a reputation before its pair stalls.
    pub slot_collateral_factor: f64,
    /// The discount for a sender within its fair share of what is free. It ends at this multiple of that share.
    pub max_rank_discount: f64,
    /// A load is routine up to this many standard deviations above the usual one.
    pub routine_deviation_count: f64,
    /// The highest rank of a routine HTLC, in multiples of the channel's limit.
    pub max_routine_rank: f64,
    /// The collateral of the whole usual load.
    pub routine_collateral: f64,
    /// An allowance price that a newcomer covers even if its pair has stalled.
    pub nominal_allowance: f64,

    // Ranks, and covering a price.
    /// The part of a pair's reputation that follows the outgoing channel's payments from all incoming channels.
    pub outgoing_channel_weight: f64,
    /// The weight of a node's own receipts against its forwards, in the reputation of an incoming channel.
    pub receipt_weight: f64,
    /// The part of an outgoing channel's reputation that the next hop may divide among its own pairs.
    pub delegated_share: f64,
    /// A pair without history ranks as if it had this share of the outgoing channel's reputation.
    pub min_sender_share: f64,
    /// The most that a stall multiplies a pair's ranks, its allowance price and its collateral. With the last one, a pair
    /// that fulfills nothing locks collateral in proportion to the square of what it holds.
    pub max_rank_stall: f64,
    pub max_allowance_stall: f64,
    pub max_collateral_stall: f64,
    /// In a backlog, a pair's locks count as this many HTLCs for each multiple of the new HTLC's collateral.
    pub locked_backlog_weight: f64,
    /// Any new identity covers this allowance price.
    pub newcomer_allowance: f64,
    /// Collateral up to this part of a pair's reputation is small. A jam raises its own price beyond it.
    pub small_collateral_share: f64,
    /// The senders behind a peer share its standing, so their pending fees count as at most this multiple of an HTLC's own,
    /// or as one such fee for each HTLC if that is more.
    pub max_risk_factor: f64,

    // Stalls.
    /// Added to the mean hold before a wait counts as a stall.
    pub stall_tolerance_ms: f64,
    /// The pending HTLCs beyond the usual ones that add 1 to the backlog factor of an idle channel.
    pub backlog_step_count: f64,
    /// A pair serves customers for this long after a fulfill that is not tiny.
    pub customer_window_ms: f64,
    /// This many of a pair's unsettled HTLCs do not raise its rank, because honest settles are batched.
    pub usual_unsettled_count: u64,

    // Prepayments.
    /// A channel without a recent jam takes no prepayment for liquidity while other HTLCs hold less than this part of it.
    pub min_prepaid_liquidity_share: f64,
    /// Unclaimable HTLCs make forwards prepay once they exceed this part of the slots, and fill the second part with the pending ones.
    pub min_withheld_share: f64,
    pub max_unpriced_slot_share: f64,
    /// A forwarder accepts this part of the slot prepayment that it quotes, so that a quote stays valid while the fee drifts.
    pub quote_tolerance: f64,
    /// A pair earns this part of a typical fee as credit for each payment of its reputation.
    pub prepayment_credit_share: f64,
    /// The most credit that a pair can save, in typical fees.
    pub max_prepayment_credit: f64,
    /// Endorsed HTLCs share a credit of this many typical fees, and one more for each HTLC of the channel's routine load.
    pub min_channel_credit: f64,
    /// A pair may lock this many fees of that beyond twice its share, and none once it has forfeited as many beyond its own credit.
    pub max_pair_overdraft: f64,
    /// The reserve is open to long HTLCs while they hold less than this part of the slots.
    pub long_share: f64,
    /// Beyond that, long HTLCs of a low rank may hold this part of the slots in the reserve.
    pub protected_long_share: f64,
    /// The highest such rank while that part is empty. It excludes a sender without history.
    pub max_protected_rank: f64,

    // Earning and forfeiting.
    /// The part of an endorsed HTLC's fee that the incoming channel risks.
    pub endorsement_risk: f64,
    /// The reputation that a typical payment earns. Real fees would give the receivers behind a cheap channel none, and
    /// let one large payment outweigh a regular customer.
    pub nominal_fee_msat: f64,
    /// The part of it that a payment earns however slowly it settles.
    pub min_promptness: f64,
    /// Whoever inflates the reputation of a node's incoming channel with receipts must pay the node this much for each.
    pub full_receipt_msat: f64,
    /// A payment is tiny if its amount earns less than this part of the nominal fee.
    pub tiny_weight: f64,
    /// The credit that a slow HTLC forfeits for each unit of allowance.
    pub credit_penalty: f64,
    /// The least credit, which leaves an allowance of 0.03.
    pub min_credit: f64,
    /// The resolution periods for which an HTLC with a price may be held without a penalty.
    pub grace_periods: f64,
    /// The payments that a slow failure forfeits of its collateral, however short the hold is for its expiry.
    pub max_quick_forfeit: f64,
    /// Slow failures of this part of a channel, beyond its general percentage, end its trust.
    pub jam_share: f64,
    /// Trust starts to return at most two half-lives after a jam.
    pub max_jammed_share: f64,
    /// The half-life of a jam's record, as a part of the half-life of reputation.
    pub jam_half_life_share: f64,

    // Usual traffic.
    /// The means of a channel follow about this many payments.
    pub window_payment_count: f64,
    /// The usual load follows the payments of about this time.
    pub concurrency_half_life_ms: f64,
    /// A hold is usual up to this multiple of the mean, plus `hold_tolerance_ms`.
    pub usual_hold_factor: f64,
    pub hold_tolerance_ms: f64,
    /// A payment counts in full from this part of the node's typical amount.
    pub full_weight_share: f64,
    /// The first payments all count towards the typical amount, so that one outlier cannot set it.
    pub initial_payment_count: f64,

    // Demand.
    /// A payment counts with at most this part of the balance, so that a few large payments are not a regular demand.
    pub max_payment_share: f64,
    /// The estimate is this multiple of the expected volume, because a jam takes a part of the reserve too.
    pub demand_safety_factor: f64,
    /// The estimate includes this many of the past payments whatever their rate, for infrequent customers.
    pub min_demand_payment_count: f64,
}

pub(crate) const TUNING: Tuning = Tuning {
    reference_expiry_ticks: 300.0,
    max_expiry_factor: 64.0,
    max_burst_expiry_ticks: 1000.0,
    long_expiry_ticks: 500,
    min_hold_share: 0.1,
    min_reserve_slot_count: 80.0,
    reserve_load_factor: 4.0,
    usual_amount_factor: 2.0,
    endorsed_burst_share: 0.5,
    congestion_share: 0.5,
    nearly_full_share: 0.15,
    unranked_limit_share: 0.075,
    allowance_per_slot: 1.0,
    allowance_per_amount: 2.5,
    allowance_per_slot_reserve: 27.0,
    allowance_per_reserve: 128.0,
    small_slot_count: 145.0,
    small_portion: 0.005,
    large_amount_factor: 8.0,
    max_size_allowance_factor: 4.0,
    max_size_collateral_factor: 8.0,
    slot_collateral_factor: 0.5,
    max_rank_discount: 4.0,
    routine_deviation_count: 4.0,
    max_routine_rank: 32.0,
    routine_collateral: 0.03,
    nominal_allowance: 0.2,

    outgoing_channel_weight: 0.5,
    receipt_weight: 0.5,
    delegated_share: 0.8,
    min_sender_share: 1.0 / 4096.0,
    max_rank_stall: 16.0,
    max_allowance_stall: 4.0,
    max_collateral_stall: 32.0,
    locked_backlog_weight: 3.0,
    newcomer_allowance: 1.0,
    small_collateral_share: 1.0 / 256.0,
    max_risk_factor: 256.0,

    stall_tolerance_ms: 10.0,
    backlog_step_count: 5.0,
    customer_window_ms: 3000.0,
    usual_unsettled_count: 8,

    min_prepaid_liquidity_share: 0.25,
    min_withheld_share: 1.0 / 16.0,
    max_unpriced_slot_share: 0.85,
    quote_tolerance: 0.75,
    prepayment_credit_share: 0.03,
    max_prepayment_credit: 32.0,
    min_channel_credit: 8.0,
    max_pair_overdraft: 2.0,
    long_share: 0.5,
    protected_long_share: 0.1,
    max_protected_rank: 2048.0,

    endorsement_risk: 0.25,
    nominal_fee_msat: 1000.0,
    min_promptness: 0.25,
    full_receipt_msat: 50_000.0,
    tiny_weight: 1.0 / 16.0,
    credit_penalty: 4.0,
    min_credit: -8.0,
    grace_periods: 0.25,
    max_quick_forfeit: 4.0,
    jam_share: 0.1,
    max_jammed_share: 0.4,
    jam_half_life_share: 0.1,

    window_payment_count: 1000.0,
    concurrency_half_life_ms: 3000.0,
    usual_hold_factor: 4.0,
    hold_tolerance_ms: 50.0,
    full_weight_share: 0.5,
    initial_payment_count: 8.0,

    max_payment_share: 0.02,
    demand_safety_factor: 2.0,
    min_demand_payment_count: 20.0,
};
