//! Dials a host while a node needs it. Peers choose the addresses, so each trunk backs off, and all share one rate.

use std::{sync::Arc, time::Duration};

use anyhow::Context;
use sablewire_transport::Connection;
use tokio::time::{sleep, timeout};

use super::{MAX_TRUNK_COUNT, Trunk, TrunkStatus, TrunkTable};

/// The delay before a dial doubles from the first value to the second. Half of it is random.
const DIAL_DELAY_RANGE: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(30)];
/// The daemon with the higher id waits this much longer, so that usually only one dials.
const HIGHER_ID_DELAY: Duration = Duration::from_millis(500);
/// The failure of this dial is a warning. It comes after about 5 s.
const WARNING_DIAL_COUNT: u32 = 7;
/// A trunk whose loss has ended all its streams keeps its backoff for this long, while its nodes reconnect.
const BACKOFF_RETENTION: Duration = Duration::from_secs(30);

impl TrunkTable {
    /// Runs until it has removed `trunk` from the table.
    pub(super) async fn maintain_trunk(self: Arc<Self>, trunk: Arc<Trunk>) {
        let mut statuses = trunk.status.subscribe();
        loop {
            let status = *statuses.borrow_and_update();
            match status {
                TrunkStatus::Connected => _ = statuses.changed().await,
                TrunkStatus::Needed => {
                    let result = tokio::select! {
                        biased;
                        _ = statuses.changed() => continue,
                        result = self.dial_host(&trunk) => result,
                    };
                    let Err(error) = async { self.serve_trunk(result?, None).await }.await;
                    let state = trunk.state.lock().unwrap();
                    if state.dial_count == WARNING_DIAL_COUNT && state.get_status() == TrunkStatus::Needed {
                        tracing::warn!(host_id = %trunk.host_id, "no trunk, so nodes use their own connections: {error:#}");
                    }
                }
                TrunkStatus::Unused => {
                    let has_room = self.trunks.lock().unwrap().len() < MAX_TRUNK_COUNT / 4;
                    let is_retained = has_room && trunk.state.lock().unwrap().streams.has_opened_stream();
                    if is_retained && timeout(BACKOFF_RETENTION, statuses.changed()).await.is_ok() {
                        continue;
                    }
                    let mut trunks = self.trunks.lock().unwrap();
                    if trunk.state.lock().unwrap().get_status() == TrunkStatus::Unused {
                        trunks.remove(&trunk.host_id);
                        return;
                    }
                }
            }
        }
    }

    async fn dial_host(&self, trunk: &Trunk) -> anyhow::Result<Connection> {
        let [min_delay, max_delay] = DIAL_DELAY_RANGE;
        let mut delay =
            max_delay.min(min_delay.saturating_mul(2_u32.saturating_pow(trunk.state.lock().unwrap().dial_count)));
        if self.endpoint.host_id > trunk.host_id {
            delay += HIGHER_ID_DELAY;
        }
        sleep(rand::random_range(delay / 2..=delay)).await;
        self.dial_turns.lock().await.tick().await;
        let address = trunk.update_state(|state| {
            state.dial_count = state.dial_count.saturating_add(1);
            state.streams.choose_dial_address()
        });
        let address = address.context("the trunk has no stream")?;
        self.transport.connect(&address, trunk.host_id).await.with_context(|| format!("cannot connect to {address:?}"))
    }
}
