//! The Prometheus metrics.

use sablewire_node::Scope;

use crate::network::*;

#[test]
fn every_metric_has_a_help_text_and_every_total_is_a_metric() {
    let network = Network::start();
    get_payment_cost(&network.pay(1000));
    network.wait_until_drained();
    for node in network.nodes() {
        let read_metrics = || node.send_request(&node.read_token(Scope::ReadOnly), "GET", "/metrics", "").1;
        let text = read_metrics();
        for sample in text.lines().filter(|line| !line.starts_with('#')) {
            let family = sample.split(['{', ' ']).next().unwrap().trim_end_matches("_total");
            assert!(text.contains(&format!("# HELP {family} ")), "{sample}");
        }
        wait_until("the metrics equal the totals", || {
            let (text, info) = (read_metrics(), node.get("/v1/getinfo"));
            info["totals"].as_object().unwrap().iter().all(|(name, value)| {
                let suffix = if name == "upfront_fee_earned_msat" { "" } else { "_total" };
                text.contains(&format!("\nsablewire_{}{suffix} {value}\n", name.trim_end_matches("_count")))
            })
        });
    }
}
