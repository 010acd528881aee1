//! A label-setting A* search from the target to the source, with exact amounts and under several limits at once.
//!
//! A label is a partial route from a node to the target. The first pass drops a label if another one at its node is
//! no worse in cost, amount, fees, expiry and hop count. That loses a route only if a smaller value can be a
//! disadvantage, as it is below a channel's minimum. If the first pass fails after such a rejection, a second pass
//! keeps every label.

use std::{cmp::Reverse, collections::BinaryHeap, iter::successors};

use sablewire_proto::{Msat, Scid};

use crate::{
    fee_bound::find_affordable_nodes,
    graph::{Adjacency, Edge, EdgeCost},
    overlay::GraphOverlay,
    query::{Limit, RouteQuery},
    route::{HtlcTerms, Path, check_path},
    scorer::EdgeScorer,
};

/// The problem is NP-hard and the graph is untrusted, so a pass gives up at these bounds on memory and time. A step
/// is the scan of an edge or a comparison of two labels.
const MAX_LABEL_COUNT: usize = 1 << 17;
const MAX_STEP_COUNT: usize = 1 << 21;

/// An edge that meets the limits that do not depend on the rest of the route.
struct Candidate<'a> {
    edge: &'a Edge,
    payer: u32,
    payee: u32,
    cost: f32,
}

#[derive(Clone, Copy)]
struct Label {
    node: u32,
    hop_count: u32,
    cost: f32,
    /// What `node` must receive, or what it sends if it is the source. It assumes the shortest final expiry, so the
    /// upfront fee is a lower bound.
    htlc: HtlcTerms,
    /// The indices of the candidate that leaves `node` and of the label at its payee. `None` at the target.
    next: Option<(u32, u32)>,
    is_dominated: bool,
}

struct ExactSearch<'a, 'q> {
    graph: &'a GraphOverlay,
    query: &'q RouteQuery<'q>,
    source: u32,
    target: u32,
    /// Later limits are ignored.
    last_limit: Limit,
    /// Sorted by payer. Those of node `i` are in `payer_offsets[i]..payer_offsets[i + 1]`.
    candidates: Vec<Candidate<'a>>,
    payer_offsets: Vec<usize>,
}

/// A quantity that grows along a route, with its limit.
struct Budget {
    limit: u64,
    /// For each node, a lower bound on what the hops from the source to it add. Empty if all bounds are 0.
    remainders: Vec<u64>,
}

/// What both passes know before they start.
struct Bounds {
    /// For each node, the cost of the cheapest path from the source to it, or `u64::MAX` if there is none.
    costs: Vec<u64>,
    hop_count: Budget,
    debit: Budget,
    expiry: Budget,
    /// The candidates' indices by payee.
    incoming: Vec<Vec<u32>>,
}

enum PassError {
    NoPath,
    /// A dropped label might have led to a path.
    Inconclusive,
    WorkLimitReached,
}

/// Returns a cheap path without a repeated node that meets all limits up to `last_limit`.
pub(crate) fn find_exact_path<'a>(scorer: &EdgeScorer<'a>, last_limit: Limit) -> Option<Path<'a>> {
    let &EdgeScorer { graph, query, endpoints: [source, target], .. } = scorer;
    let is_below_minimum = |terms: &EdgeCost| (query.amount.0 as f32) < terms.min_amount;
    if last_limit >= Limit::ChannelMinimum && graph.get_adjacency(target).incoming.iter().all(is_below_minimum) {
        return None;
    }
    let scorer = scorer.relax_limits(last_limit.min(Limit::ChannelMaximum));
    let mut search =
        ExactSearch { graph, query, source, target, last_limit, candidates: Vec::new(), payer_offsets: vec![0] };
    if matches!(last_limit, Limit::Balance | Limit::Fee) {
        let max_debit = graph.get_adjacency(source).edges.iter().map(|edge| search.compute_max_debit(edge)).max()?;
        let affordable_nodes = find_affordable_nodes(&scorer, max_debit.saturating_sub(query.amount))?;
        search.collect_candidates(&scorer, |node| affordable_nodes[node as usize]);
    } else {
        search.collect_candidates(&scorer, |_| true);
    }
    let bounds = search.compute_bounds();
    match search.run_pass(&bounds, true) {
        Err(PassError::Inconclusive) => search.run_pass(&bounds, false).ok(),
        result => result.ok(),
    }
}

impl Label {
    fn dominates(&self, other: &Self, query: &RouteQuery) -> bool {
        self.cost <= other.cost
            && self.hop_count <= other.hop_count
            && self.htlc.amount <= other.htlc.amount
            && self.htlc.compute_debit() <= other.htlc.compute_debit()
            && query.compute_fee(self.htlc) <= query.compute_fee(other.htlc)
            && self.htlc.expiry_ticks <= other.htlc.expiry_ticks
    }
}

impl Budget {
    fn allows(&self, node: u32, value: u64) -> bool {
        value.saturating_add(self.remainders.get(node as usize).copied().unwrap_or(0)) <= self.limit
    }
}

impl<'a> ExactSearch<'a, '_> {
    fn enforces(&self, limit: Limit) -> bool {
        limit <= self.last_limit
    }

    fn get_outgoing(&self, node: u32) -> &[Candidate<'a>] {
        &self.candidates[self.payer_offsets[node as usize]..self.payer_offsets[node as usize + 1]]
    }

    /// Returns the most that a route may take from the source's balance.
    fn compute_max_debit(&self, first_edge: &Edge) -> Msat {
        let balance = (self.query.get_spendable_balance)(Scid(first_edge.scid)).unwrap_or(Msat::ZERO);
        let limits = [(Limit::Balance, balance), (Limit::Fee, self.query.amount.saturating_add(self.query.max_fee))];
        let enforced = limits.into_iter().filter(|(limit, _)| self.enforces(*limit));
        enforced.map(|(_, max_debit)| max_debit).min().unwrap_or(Msat(u64::MAX))
    }

    fn collect_candidates(&mut self, scorer: &EdgeScorer, is_included: impl Fn(u32) -> bool) {
        let (graph, query, model) = (self.graph, self.query, scorer.model);
        for payer in 0..graph.node_count() {
            let is_first_hop = payer == self.source;
            let can_send =
                is_included(payer) && (is_first_hop || (payer != self.target && graph.get_keys(payer).1.is_some()));
            let adjacency = if can_send { graph.get_adjacency(payer) } else { Adjacency::default() };
            let edges = adjacency.edges.iter().zip(adjacency.outgoing);
            for (edge, terms) in edges.filter(|(_, terms)| is_included(terms.neighbor)) {
                let (policy, payee) = (edge.to_policy(), terms.neighbor);
                let violations = [
                    (Limit::Connectivity, terms.max_amount == 0.0 || payee == self.source),
                    (Limit::ChannelMaximum, query.amount > edge.max_amount() || model.amount > terms.max_amount),
                    (Limit::ChannelMinimum, payee == self.target && query.amount < policy.min_htlc_msat),
                    (Limit::UpfrontFeeRate, !is_first_hop && policy.upfront_fee_ppm > query.max_upfront_fee_ppm),
                ];
                if violations.into_iter().any(|(limit, is_violated)| is_violated && self.enforces(limit)) {
                    continue;
                }
                let penalty = scorer.get_penalty(payer, payee, || Scid(edge.scid));
                if penalty.is_finite() {
                    let cost = model.compute_cost(terms, is_first_hop) + model.hop_cost * penalty;
                    self.candidates.push(Candidate { edge, payer, payee, cost });
                }
            }
            self.payer_offsets.push(self.candidates.len());
        }
    }

    fn compute_bounds(&self) -> Bounds {
        // Lower bounds take most of the time, so only the limit that the previous path violated gets them.
        let build_budget = |limits: &[Limit], value: u64, get_weight: &dyn Fn(&Candidate) -> u64| Budget {
            limit: if self.enforces(limits[0]) { value } else { u64::MAX },
            remainders: if limits.contains(&self.last_limit) { self.compute_distances(get_weight) } else { Vec::new() },
        };
        let final_htlc = self.build_final_htlc();
        let add_hop = |candidate: &Candidate| self.add_hop(final_htlc, candidate);
        let first_hops = self.get_outgoing(self.source).iter();
        let max_debit = first_hops.map(|candidate| self.compute_max_debit(candidate.edge)).max().unwrap_or(Msat::ZERO);
        let mut incoming = vec![Vec::new(); self.graph.node_count() as usize];
        for (candidate, index) in self.candidates.iter().zip(0..) {
            incoming[candidate.payee as usize].push(index);
        }
        Bounds {
            costs: self.compute_distances(&|candidate| (candidate.cost as u64).min(1 << 40)),
            hop_count: build_budget(&[Limit::HopCount], self.query.max_hop_count as u64, &|_| 1),
            debit: build_budget(&[Limit::Balance, Limit::Fee], max_debit.0, &|candidate| {
                (add_hop(candidate).compute_debit() - final_htlc.amount).0
            }),
            expiry: build_budget(&[Limit::Expiry], self.query.expiry.max_ticks, &|candidate| {
                add_hop(candidate).expiry_ticks - final_htlc.expiry_ticks
            }),
            incoming,
        }
    }

    /// Runs Dijkstra's algorithm from the source. An unreachable node has the distance `u64::MAX`.
    fn compute_distances(&self, get_weight: &dyn Fn(&Candidate) -> u64) -> Vec<u64> {
        let mut distances = vec![u64::MAX; self.graph.node_count() as usize];
        distances[self.source as usize] = 0;
        let mut queue = BinaryHeap::from([Reverse((0, self.source))]);
        while let Some(Reverse((distance, node))) = queue.pop() {
            if distance > distances[node as usize] {
                continue;
            }
            for candidate in self.get_outgoing(node) {
                let known_distance = &mut distances[candidate.payee as usize];
                if distance < *known_distance
                    && let new_distance = distance.saturating_add(get_weight(candidate))
                    && new_distance < *known_distance
                {
                    *known_distance = new_distance;
                    queue.push(Reverse((new_distance, candidate.payee)));
                }
            }
        }
        distances
    }

    fn build_final_htlc(&self) -> HtlcTerms {
        HtlcTerms {
            amount: self.query.amount,
            upfront_fee: Msat::ZERO,
            expiry_ticks: self.query.expiry.min_final_ticks,
        }
    }

    /// Returns `htlc` with the fees and the expiry delta of the candidate's payer. The source has neither.
    fn add_hop(&self, htlc: HtlcTerms, candidate: &Candidate) -> HtlcTerms {
        if candidate.payer == self.source { htlc } else { htlc.add_forwarder(&candidate.edge.to_policy()) }
    }

    fn run_pass(&self, bounds: &Bounds, drops_dominated: bool) -> Result<Path<'a>, PassError> {
        let htlc = self.build_final_htlc();
        let mut labels =
            vec![Label { node: self.target, hop_count: 0, cost: 0.0, htlc, next: None, is_dominated: false }];
        let mut labels_by_node = vec![Vec::<u32>::new(); self.graph.node_count() as usize];
        // Keyed by the bits of the estimated total cost, which sort as non-negative floats do.
        let mut queue = BinaryHeap::from([Reverse((0u32, 0u32))]);
        let (mut error, mut step_count) = (PassError::NoPath, 0);
        while let Some(Reverse((_, label_index))) = queue.pop() {
            let label = labels[label_index as usize];
            if label.is_dominated {
                continue;
            }
            if label.node == self.source {
                let path = self.trace_candidates(&labels, label_index).map(|hop| (hop.edge, hop.payee)).collect();
                match check_path(self.graph, self.query, &path) {
                    // The real final expiry has raised the upfront fees above their lower bound.
                    Err(limit) if self.enforces(limit) => error = PassError::Inconclusive,
                    _ => return Ok(path),
                }
            }
            for &candidate_index in &bounds.incoming[label.node as usize] {
                step_count += 1;
                if step_count > MAX_STEP_COUNT || labels.len() >= MAX_LABEL_COUNT {
                    return Err(PassError::WorkLimitReached);
                }
                let Some(extended) = self.extend_label(bounds, &labels, label_index, candidate_index) else { continue };
                let min_amount = self.candidates[candidate_index as usize].edge.to_policy().min_htlc_msat;
                if self.enforces(Limit::ChannelMinimum) && label.htlc.amount < min_amount {
                    error = PassError::Inconclusive;
                    continue;
                }
                let extended_index = labels.len() as u32;
                if drops_dominated {
                    let indices = &mut labels_by_node[extended.node as usize];
                    step_count += indices.len();
                    if indices.iter().any(|&index| labels[index as usize].dominates(&extended, self.query)) {
                        continue;
                    }
                    indices.retain(|&index| {
                        let other = &mut labels[index as usize];
                        other.is_dominated = extended.dominates(other, self.query);
                        !other.is_dominated
                    });
                    indices.push(extended_index);
                }
                let estimated_cost = extended.cost + bounds.costs[extended.node as usize] as f32;
                queue.push(Reverse((estimated_cost.to_bits(), extended_index)));
                labels.push(extended);
            }
        }
        Err(error)
    }

    /// Prepends a candidate to a label. Returns `None` if a node repeats or every completion exceeds an upper limit.
    fn extend_label(&self, bounds: &Bounds, labels: &[Label], label_index: u32, candidate_index: u32) -> Option<Label> {
        let (label, candidate) = (&labels[label_index as usize], &self.candidates[candidate_index as usize]);
        let (node, hop_count, htlc) = (candidate.payer, label.hop_count + 1, self.add_hop(label.htlc, candidate));
        let is_feasible = bounds.costs[node as usize] < u64::MAX
            && bounds.hop_count.allows(node, hop_count.into())
            && bounds.debit.allows(node, htlc.compute_debit().0)
            && (self.query.compute_fee(htlc) <= self.query.max_fee || !self.enforces(Limit::Fee))
            && bounds.expiry.allows(node, htlc.expiry_ticks)
            && (node != self.source
                || self.query.compute_required_balance(htlc) <= self.compute_max_debit(candidate.edge))
            && (label.htlc.amount <= candidate.edge.max_amount() || !self.enforces(Limit::ChannelMaximum))
            && self.trace_candidates(labels, label_index).all(|hop| hop.payee != node);
        let (cost, next) = (label.cost + candidate.cost, Some((candidate_index, label_index)));
        is_feasible.then_some(Label { node, hop_count, cost, htlc, next, is_dominated: false })
    }

    /// Returns the candidates from a label's node to the target.
    fn trace_candidates(&self, labels: &[Label], label_index: u32) -> impl Iterator<Item = &Candidate<'a>> {
        successors(labels[label_index as usize].next, |&(_, next_index)| labels[next_index as usize].next)
            .map(|(candidate_index, _)| &self.candidates[candidate_index as usize])
    }
}
