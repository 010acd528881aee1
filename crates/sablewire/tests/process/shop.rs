//! examples/shop.py under load, while it and its node crash.

use std::{
    collections::BTreeMap,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use rustix::process::{Pid, Signal, kill_process};
use sablewire_api::{InvoiceBatchRequest, InvoiceRequest, InvoiceSource, PaymentOptions, PaymentRequest, PaymentView};
use sablewire_client::Client;
use sablewire_proto::Msat;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{network::*, testbed::*};

const ORDER_AMOUNT: Msat = Msat(1000);
const OUTAGE_DURATION: Duration = Duration::from_secs(1);
const BATCH_SIZE: usize = 100;

fn read_setting(variable: &str, default: usize) -> usize {
    std::env::var(variable).map_or(default, |text| text.parse().unwrap())
}

fn create_shop_command(members: &[Node; 2], arguments: &[&str]) -> Command {
    let mut command = Command::new("python3");
    command.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/shop.py")).current_dir(&members[0].directory);
    command.args(members.iter().map(|member| format!("--url=http://{}", member.config.api.listen_address)));
    command.args(["--token-file", "data/invoice.token"]).args(arguments);
    command
}

fn start_shop(members: &[Node; 2]) -> Process {
    Process::spawn(create_shop_command(members, &["deliver", "shop.sqlite"]), members[0].directory.join("shop.log"))
}

/// Returns the numbers of deliveries, of their labels, and of the times that the shop has seen one of them.
fn count_deliveries(node: &Node) -> String {
    let script = "import sqlite3; print(*sqlite3.connect('shop.sqlite').execute(\
                  'SELECT count(*), count(DISTINCT label), sum(seen_count) FROM deliveries').fetchone())";
    let output = Command::new("python3").args(["-c", script]).current_dir(&node.directory).output().unwrap();
    String::from_utf8(output.stdout).unwrap().trim().into()
}

/// Pays `order_count` orders at `rate` a second. A batch of invoices that an outage has delayed delays the later ones.
async fn pay_orders(
    payer: Client,
    shop: Client,
    [order_count, rate]: [usize; 2],
    started_count: Arc<AtomicUsize>,
) -> Vec<PaymentView> {
    let (sender, mut invoices) = tokio::sync::mpsc::channel(3 * rate);
    tokio::spawn(async move {
        for first_number in (0..order_count).step_by(BATCH_SIZE) {
            let requests = (first_number..order_count.min(first_number + BATCH_SIZE)).map(|number| InvoiceRequest {
                label: Some(format!("order-{number}")),
                amount_msat: ORDER_AMOUNT,
                ..InvoiceRequest::default()
            });
            let (batch, deadline) =
                (InvoiceBatchRequest { requests: requests.collect(), omit_text: true }, Instant::now() + TIMEOUT);
            let created = loop {
                match shop.create_invoices(&batch).await {
                    Ok(created) => break created,
                    Err(error) => assert!(Instant::now() < deadline, "{error}"),
                }
                sleep(Duration::from_millis(20)).await;
            };
            for invoice in created {
                sender.send(invoice.fields).await.unwrap();
            }
        }
    });
    let (pipeline, start_time) = (Arc::new(payer.open_pipeline().await.unwrap()), Instant::now());
    let mut payments = tokio::task::JoinSet::new();
    while let Some(invoice) = invoices.recv().await {
        let number = started_count.fetch_add(1, Ordering::Relaxed);
        sleep_until(start_time + Duration::from_secs(number as u64) / rate as u32).await;
        let request = PaymentRequest { invoice: InvoiceSource::Fields(invoice), options: PaymentOptions::default() };
        let pipeline = Arc::clone(&pipeline);
        payments.spawn(async move { pipeline.pay(request).await.unwrap() });
    }
    let payments = payments.join_all().await;
    println!("{order_count} payments took {:?}", start_time.elapsed());
    payments
}

/// docs/shop.md has the command for the full size.
#[test]
#[ignore = "needs python3; .ci/run includes it"]
fn python_example_shop_sees_each_settlement_once_through_crashes_and_a_takeover() {
    let (order_count, rate) = (read_setting("SHOP_ORDER_COUNT", 1000), read_setting("SHOP_RATE", 100));
    let (testbed, mut nodes) = Testbed::create(["alice", "hub", "shop"]);
    let standby = nodes[2].create_member();
    testbed.start_chain(&mut nodes);
    let [alice, _hub, primary] = nodes;
    let mut members = [primary, standby];
    let shop_client = members[0].create_client().with_partner(members[1].config.api.listen_address);
    let (runtime, started_count) = (tokio::runtime::Runtime::new().unwrap(), Arc::new(AtomicUsize::new(0)));
    let load =
        runtime.spawn(pay_orders(alice.create_client(), shop_client, [order_count, rate], started_count.clone()));

    let mut shop = start_shop(&members);
    let faults =
        ["kill shop", "kill node", "kill both", "terminate node", "start standby", "kill primary", "kill shop"];
    for (number, fault) in (1..).zip(faults) {
        wait_until(fault, || started_count.load(Ordering::Relaxed) >= order_count * number / (faults.len() + 1));
        let started_at = Instant::now();
        match fault {
            "kill node" => members[0].restart(),
            "kill both" => {
                members[0].kill_process();
                std::thread::sleep(OUTAGE_DURATION);
                members[0].restart();
            }
            "terminate node" => {
                let child = &mut members[0].process.as_mut().unwrap().child;
                kill_process(Pid::from_child(child), Signal::TERM).unwrap();
                assert!(child.wait().unwrap().success());
                members[0].restart();
            }
            "start standby" => members[1].spawn_process(&["node", "--standby"]),
            "kill primary" => {
                members[1].wait_for_role("standby", "in_sync");
                members[0].kill_process();
            }
            _ => {}
        }
        if let "kill shop" | "kill both" = fault {
            drop(shop);
            shop = start_shop(&members);
        }
        println!("{fault}: {:?}, at payment {started_count:?}", started_at.elapsed());
    }

    let mut result_counts = BTreeMap::<_, usize>::new();
    for payment in runtime.block_on(load).unwrap() {
        let count = result_counts.entry(payment.failure_reason.clone().unwrap_or("settled".into())).or_default();
        if payment.failure_reason.is_some() && count.is_multiple_of(100) {
            println!("{}", serde_json::json!(payment));
        }
        *count += 1;
    }
    assert_eq!(result_counts, BTreeMap::from([("settled".into(), order_count)]));
    wait_until("every order is delivered", || count_deliveries(&members[0]).starts_with(&format!("{order_count} ")));
    assert_eq!(count_deliveries(&members[0]), format!("{order_count} {order_count} {order_count}"));
    assert_eq!(shop.read_log(), "");

    let output = create_shop_command(&members, &["order", "order-0", &ORDER_AMOUNT.to_string()]).output().unwrap();
    let page = members[1].get("/v1/invoices?label=order-0");
    assert_eq!(page["items"][0]["invoice"], String::from_utf8(output.stdout).unwrap().trim());
}
