//! Lets one node pay another ten million times, or as often as the first argument says. Reports both nodes' memory as the
//! results accumulate, and then the times of a restart, a repeated request and a look-up.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/process/network.rs"]
mod network;
#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/process/testbed.rs"]
mod testbed;

use std::{
    fs,
    io::{BufRead, BufReader},
    net::TcpStream,
    path::Path,
    process::Stdio,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use network::{Node, Process, TIMEOUT, create_command};
use sablewire_api::{
    InvoiceBatchRequest, InvoiceRequest, InvoiceSource, PaymentOptions, PaymentRequest, PaymentStatus, PaymentView,
};
use sablewire_client::Pipeline;
use sablewire_node::Scope;
use sablewire_proto::Msat;
use serde_json::json;
use testbed::{Testbed, assert_status};
use tokio::task::JoinSet;

const DEFAULT_PAYMENT_COUNT: u64 = 10_000_000;
const STAGE_COUNT: u64 = 10;
const CLIENT_COUNT: u64 = 4;
const PAYMENTS_PER_ROUND: u64 = 50;
const SAMPLES_PER_CLIENT_AND_STAGE: u64 = 25;

type Sample = (PaymentRequest, PaymentView);

async fn run_client(pipelines: Arc<[Pipeline; 2]>, round_count: u64) -> Vec<Sample> {
    let mut samples = Vec::new();
    for round_index in 0..round_count {
        let requests = vec![InvoiceRequest { amount_msat: Msat(1), ..Default::default() }; PAYMENTS_PER_ROUND as usize];
        let invoices = pipelines[1].create_invoices(InvoiceBatchRequest { requests, omit_text: true }).await.unwrap();
        let mut payments = JoinSet::new();
        for invoice in invoices {
            let options = PaymentOptions { route: Some(vec![invoice.fields.receiver]), ..Default::default() };
            payments.spawn(pay_until_settled(
                pipelines.clone(),
                PaymentRequest { invoice: InvoiceSource::Fields(invoice.fields), options },
            ));
        }
        let sample = payments.join_all().await.pop();
        samples
            .extend(sample.filter(|_| round_index.is_multiple_of(round_count.div_ceil(SAMPLES_PER_CLIENT_AND_STAGE))));
    }
    samples
}

/// A saturated node fails some payments.
async fn pay_until_settled(pipelines: Arc<[Pipeline; 2]>, mut request: PaymentRequest) -> Sample {
    let started_at = Instant::now();
    loop {
        request.options.idempotency_key = Some(format!("{:036x}", rand::random::<u128>()));
        let payment = pipelines[0].pay(request.clone()).await.unwrap();
        if payment.status == PaymentStatus::Settled {
            return (request, payment);
        }
        assert!(started_at.elapsed() < TIMEOUT, "{payment:?}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

async fn run_stage([sender, receiver]: &[Node; 2], round_count: u64) -> Vec<Sample> {
    let open_pipeline = async |node: &Node| node.create_client().open_pipeline().await.unwrap();
    let pipelines = Arc::new([open_pipeline(sender).await, open_pipeline(receiver).await]);
    let clients: JoinSet<_> = (0..CLIENT_COUNT).map(|_| run_client(pipelines.clone(), round_count)).collect();
    clients.join_all().await.concat()
}

fn describe_usage(node: &Node) -> String {
    let status = fs::read_to_string(format!("/proc/{}/status", node.process.as_ref().unwrap().child.id())).unwrap();
    let [anonymous_mib, resident_mib, peak_mib] = ["RssAnon:", "VmRSS:", "VmHWM:"].map(|label| {
        status.split_once(label).unwrap().1.split_whitespace().next().unwrap().parse::<f64>().unwrap() / 1024.0
    });
    let describe_files = |directory: &Path| {
        let files = fs::read_dir(directory).into_iter().flatten().filter_map(|entry| entry.ok()?.metadata().ok());
        let lengths: Vec<_> = files.filter(fs::Metadata::is_file).map(|metadata| metadata.len()).collect();
        format!("{} MiB in {} files", lengths.iter().sum::<u64>() >> 20, lengths.len())
    };
    let (alias, directory) = (&node.config.alias, &node.config.data_directory);
    let (results, other_files) = (describe_files(&directory.join("results")), describe_files(directory));
    format!(
        "{alias}: {anonymous_mib:.1} MiB anonymous, {resident_mib:.1} resident, {peak_mib:.1} at the peak; results {results}, other data {other_files}"
    )
}

/// Returns the time from the start of the process to its first answer.
fn time_restart(node: &mut Node) -> Duration {
    node.kill_process();
    let started_at = Instant::now();
    node.process = Some(Process::spawn(create_command(&node.directory, &["node"]), node.directory.join("node.log")));
    while TcpStream::connect(node.config.api.listen_address).is_err() && started_at.elapsed() < TIMEOUT {
        thread::sleep(Duration::from_millis(1));
    }
    node.get("/v1/getinfo");
    started_at.elapsed()
}

fn report_latency(name: &str, samples: &[Sample], send_request: impl Fn(&Sample)) {
    let time_request = |sample| {
        let started_at = Instant::now();
        send_request(sample);
        started_at.elapsed()
    };
    let mut latencies: Vec<_> = samples.iter().map(time_request).collect();
    latencies.sort_unstable();
    let [median, p99, maximum] = [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    println!("{name}: median {median:.1?}, p99 {p99:.1?}, maximum {maximum:.1?}, of {}", latencies.len());
}

fn main() {
    let payment_count = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(DEFAULT_PAYMENT_COUNT);
    let round_count = payment_count.div_ceil(STAGE_COUNT * CLIENT_COUNT * PAYMENTS_PER_ROUND);
    let (testbed, mut nodes) = Testbed::create(["sender", "receiver"]);
    for node in &mut nodes {
        node.set_config_value("switch.default_policy.min_htlc_msat", 1);
        node.set_config_value("switch.settle_delay_ms", 0);
    }
    testbed.start_chain(&mut nodes);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (started_at, mut samples) = (Instant::now(), Vec::new());
    nodes.iter().for_each(|node| println!("idle {}", describe_usage(node)));
    for stage_number in 1..=STAGE_COUNT {
        samples.extend(runtime.block_on(run_stage(&nodes, round_count)));
        let settled_count = stage_number * round_count * CLIENT_COUNT * PAYMENTS_PER_ROUND;
        println!("{settled_count} settled payments after {:.0?}", started_at.elapsed());
        nodes.iter().for_each(|node| println!("  {}", describe_usage(node)));
    }
    for node in &mut nodes {
        let times = [(); 3].map(|()| time_restart(node));
        println!("restarts after SIGKILL in {times:.0?}; {}", describe_usage(node));
    }
    let [sender, receiver] = &nodes;
    report_latency("repeated key", &samples, |(request, payment)| {
        assert_eq!(sender.post("/v1/payments", json!(request)), json!(payment));
    });
    report_latency("invoice look-up", &samples, |(_, payment)| {
        assert_status(&receiver.get(&format!("/v1/invoices/{}", payment.payment_hash)), "settled");
    });
    report_latency("page of 100 payments", &samples, |(_, payment)| {
        assert_eq!(sender.get(&format!("/v1/payments?start_index={}", payment.index))["items"][0], json!(payment));
    });
    let read_page = |node: &Node, path: String| {
        let (status, body) = node.send_request(&node.read_token(Scope::ReadOnly), "GET", &path, "");
        assert!(status == 200 && body.contains("\"index\""), "{path}: {body}");
    };
    report_latency("page of 1,000 settlements", &samples, |(_, payment)| {
        read_page(receiver, format!("/v1/invoices?settle_index={}&limit=1000", payment.index / 2));
    });
    report_latency("page of 1,000 results", &samples, |(_, payment)| {
        read_page(sender, format!("/v1/payments?result_index={}&limit=1000", payment.result_index.unwrap()));
    });
    report_latency("page of 1,000 movements before a time", &samples, |(_, payment)| {
        read_page(sender, format!("/v1/movements?end_ms={}&reverse=true&limit=1000", payment.created_at_ms));
    });
    report_latency("payments before a time", &samples, |(_, payment)| {
        read_page(sender, format!("/v1/payments?end_ms={}&reverse=true", payment.created_at_ms.0 + 1));
    });
    for (node, command) in [
        (sender, "listmovements --kind adjustment"),
        (sender, "listmovements --kind channel_open --reverse"),
        (sender, "listmovements --kind payment --reverse --limit 1000"),
        (sender, "listpayments --status pending"),
        (sender, "listpayments --status pending --reverse"),
        (sender, "listpayments --status failed"),
        (sender, "listpayments --status failed --reverse"),
        (sender, "listpayments --status settled --reverse --limit 1000"),
        (receiver, "listinvoices --status open"),
        (receiver, "listinvoices --status cancelled --reverse"),
        (receiver, "listinvoices --status outcome_unknown"),
        (receiver, "listinvoices --status settled --reverse --limit 1000"),
    ] {
        report_latency(command, &samples[..9], |_| drop(node.run_command(&Vec::from_iter(command.split(' ')))));
    }
    println!("before the export, {}", describe_usage(sender));
    let started_at = Instant::now();
    let mut export =
        create_command(&sender.directory, &["listmovements", "--csv"]).stdout(Stdio::piped()).spawn().unwrap();
    let row_count = BufReader::new(export.stdout.take().unwrap()).lines().map(Result::unwrap).count() as u64;
    assert!(export.wait().unwrap().success() && row_count > payment_count);
    println!("export of {row_count} movements in {:.1?}; {}", started_at.elapsed(), describe_usage(sender));
}
