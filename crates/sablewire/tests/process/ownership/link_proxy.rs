//! A TCP proxy that cuts, slows and measures one link.

use std::{
    io::{Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

#[derive(Default)]
struct LinkState {
    is_cut: bool,
    is_dropped: bool,
    delay_per_byte: Duration,
    downloaded_bytes: usize,
    streams: Vec<TcpStream>,
}

pub struct LinkProxy {
    pub address: SocketAddr,
    state: Arc<Mutex<LinkState>>,
}

impl LinkProxy {
    pub fn start(target_address: SocketAddr) -> Self {
        let listener = TcpListener::bind((target_address.ip(), 0)).unwrap();
        let proxy = Self { address: listener.local_addr().unwrap(), state: Arc::default() };
        let shared_state = Arc::clone(&proxy.state);
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let mut state = shared_state.lock().unwrap();
                if state.is_dropped {
                    return;
                }
                if !state.is_cut
                    && let Ok(server) = TcpStream::connect(target_address)
                {
                    for (streams, is_download) in [([&client, &server], false), ([&server, &client], true)] {
                        let [source, target] = streams.map(|stream| stream.try_clone().unwrap());
                        let shared_state = Arc::clone(&shared_state);
                        thread::spawn(move || copy_bytes(source, target, &shared_state, is_download));
                    }
                    state.streams.extend([client, server]);
                }
            }
        });
        proxy
    }

    /// Closes every connection, and each new one until [`Self::restore_link`].
    pub fn cut_link(&self) {
        let mut state = self.state.lock().unwrap();
        state.is_cut = true;
        for stream in state.streams.drain(..) {
            let _ = stream.shutdown(Shutdown::Both);
        }
    }

    pub fn restore_link(&self) {
        self.state.lock().unwrap().is_cut = false;
    }

    pub fn limit_bandwidth(&self, bits_per_second: u32) {
        self.state.lock().unwrap().delay_per_byte = Duration::from_secs(8) / bits_per_second;
    }

    /// Returns the bytes that the target has sent, over all connections.
    pub fn get_downloaded_bytes(&self) -> usize {
        self.state.lock().unwrap().downloaded_bytes
    }
}

impl Drop for LinkProxy {
    fn drop(&mut self) {
        self.cut_link();
        self.state.lock().unwrap().is_dropped = true;
        // Wakes the listener's thread.
        let _ = TcpStream::connect(self.address);
    }
}

fn copy_bytes(mut source: TcpStream, mut target: TcpStream, state: &Mutex<LinkState>, is_download: bool) {
    let _ = target.set_nodelay(true);
    let mut buffer = [0; 1024];
    while let Ok(length @ 1..) = source.read(&mut buffer) {
        let delay_per_byte = {
            let mut state = state.lock().unwrap();
            state.downloaded_bytes += if is_download { length } else { 0 };
            state.delay_per_byte
        };
        thread::sleep(delay_per_byte * u32::try_from(length).unwrap());
        if target.write_all(&buffer[..length]).is_err() {
            break;
        }
    }
    let _ = target.shutdown(Shutdown::Both);
}
