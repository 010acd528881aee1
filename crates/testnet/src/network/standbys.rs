//! The standbys of a network's nodes.

use std::{net::SocketAddr, time::Duration};

use anyhow::{Context, Result};
use sablewire_api::{StandbyState, StandbyStatus};
use sablewire_transport::bind_listener;
use tokio::{
    io::copy_bidirectional,
    net::TcpStream,
    time::{sleep, timeout},
};

use super::{LocalNode, Network, RESPONSE_TIMEOUT};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

impl LocalNode {
    /// Returns this member's status, once its pair is in sync.
    pub async fn wait_until_in_sync(&self) -> Result<StandbyStatus> {
        let client = self.client.pin_member();
        let poll_status = async {
            loop {
                match client.get_standby_status().await {
                    Ok(status) if status.state == StandbyState::InSync => return status,
                    _ => sleep(POLL_INTERVAL).await,
                }
            }
        };
        timeout(RESPONSE_TIMEOUT, poll_status)
            .await
            .with_context(|| format!("{} is not in sync", self.daemon.process.name()))
    }
}

impl Network {
    /// Starts this host's standbys, and waits until they are in sync.
    pub async fn start_standbys(&self) -> Result<()> {
        for (node, standby) in &self.standbys {
            if let (location, Some(relay)) = &self.layout.standbys[*node as usize] {
                start_relay(relay.listen_address, location.internal.listen_address)?;
            }
            standby.daemon.process.start().await?;
        }
        for standby in self.standbys.values() {
            standby.wait_until_in_sync().await?;
            standby.client.close_idle_connections();
        }
        Ok(())
    }
}

/// Lets the launcher of a node's own host reach the loopback API of its standby.
fn start_relay(listen_address: SocketAddr, api_address: SocketAddr) -> Result<()> {
    let listener = bind_listener(listen_address).with_context(|| format!("cannot listen on {listen_address}"))?;
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            tokio::spawn(async move {
                let mut server = TcpStream::connect(api_address).await?;
                client.set_nodelay(true).and(server.set_nodelay(true))?;
                copy_bidirectional(&mut client, &mut server).await
            });
        }
    });
    Ok(())
}
