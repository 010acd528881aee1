//! Answers the requests on the socket, each on a thread of its own, so that a slow node holds up no other.

use std::{
    convert::Infallible,
    io::{self, IoSliceMut},
    mem::MaybeUninit,
    net::Shutdown,
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::net::{UnixListener, UnixStream},
    },
    sync::Mutex,
    thread,
    time::Duration,
};

use borsh::BorshSerialize;
use foldhash::HashMap;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, sockopt::socket_peercred};
use sablewire_store::shared::{SharedDirectory, TailContent};

use super::{mailbox::Mailbox, shard::ShardHandle};
use crate::{
    protocol::{HostAddress, PROTOCOL_VERSION, Request, TrunkEndpoint, read_message, write_message},
    ring::Region,
};

/// These limits apply to each user but the daemon's own, which could stop the daemon anyway.
const MAX_USER_TAIL_COUNT: usize = 1024;
/// Of the tails that have a writer or are large.
const MAX_USER_ACTIVE_TAIL_COUNT: usize = 16;
const MAX_USER_REQUEST_COUNT: usize = 2;
const MAX_REQUEST_BYTES: u64 = 64;
const SOCKET_TIMEOUT: Duration = Duration::from_secs(30);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
struct TailOwner {
    shard_index: usize,
    user_id: u32,
}

pub struct Control {
    directory: SharedDirectory,
    process_id: u64,
    trunk_endpoint: Option<TrunkEndpoint>,
    shards: Vec<ShardHandle>,
    /// A tail's id is secret, and is all that a request needs.
    tails: Mutex<HashMap<u64, TailOwner>>,
    /// The requests in progress, by user.
    request_counts: Mutex<HashMap<u32, usize>>,
}

fn is_limited(user_id: u32) -> bool {
    user_id != rustix::process::geteuid().as_raw()
}

fn send_response(socket: &UnixStream, result: io::Result<impl BorshSerialize>) -> io::Result<()> {
    write_message(socket, &result.map_err(|error| error.to_string()))
}

impl Control {
    pub fn new(directory: SharedDirectory, trunk_endpoint: Option<TrunkEndpoint>) -> Self {
        let (shards, tails, request_counts) = Default::default();
        Self { directory, process_id: rand::random(), trunk_endpoint, shards, tails, request_counts }
    }

    /// `tails` has the id and the user of each tail of the shard.
    pub fn add_shard(&mut self, shard: ShardHandle, tails: Vec<(u64, u32)>) {
        let shard_index = self.shards.len();
        self.shards.push(shard);
        let owners = tails.into_iter().map(|(tail_id, user_id)| (tail_id, TailOwner { shard_index, user_id }));
        self.tails.get_mut().unwrap().extend(owners);
    }

    pub fn accept_connections(&self, listener: &UnixListener) -> anyhow::Result<Infallible> {
        thread::scope(|scope| {
            loop {
                let result = listener.accept().and_then(|(socket, _)| {
                    thread::Builder::new().spawn_scoped(scope, move || self.serve_connection(socket)).map(drop)
                });
                if let Err(error) = result {
                    tracing::warn!(%error, "cannot accept a connection");
                    thread::sleep(ACCEPT_RETRY_DELAY);
                }
            }
        })
    }

    fn serve_connection(&self, socket: UnixStream) -> io::Result<()> {
        let user_id = socket_peercred(&socket)?.uid.as_raw();
        let count = *self.request_counts.lock().unwrap().entry(user_id).and_modify(|count| *count += 1).or_insert(1);
        let is_refused = is_limited(user_id) && count > MAX_USER_REQUEST_COUNT;
        let result = if is_refused { Ok(()) } else { self.answer_request(&socket, user_id) };
        self.request_counts.lock().unwrap().entry(user_id).and_modify(|count| *count -= 1);
        result
    }

    fn answer_request(&self, socket: &UnixStream, user_id: u32) -> io::Result<()> {
        socket.set_read_timeout(Some(SOCKET_TIMEOUT))?;
        socket.set_write_timeout(Some(SOCKET_TIMEOUT))?;
        let (version, request): (u16, Vec<u8>) = read_message(socket, MAX_REQUEST_BYTES)?;
        if version != PROTOCOL_VERSION {
            let message = format!("the node has protocol version {version}, and the daemon {PROTOCOL_VERSION}");
            return send_response(socket, Err::<(), _>(io::Error::other(message)));
        }
        match borsh::from_slice(&request)? {
            Request::GetServerId => send_response(socket, Ok(self.directory.get_server_id())),
            Request::Create { tail_id } => send_response(socket, self.create_tail(tail_id, user_id)),
            Request::Read { tail_id } => send_response(socket, self.read_tail(tail_id)),
            Request::Delete { tail_id } => send_response(socket, self.delete_tail(tail_id)),
            Request::Attach { tail_id } => send_response(socket, self.attach_session(socket, tail_id, user_id)),
        }
    }

    fn find_shard(&self, tail_id: u64) -> Option<&ShardHandle> {
        self.tails.lock().unwrap().get(&tail_id).map(|owner| &self.shards[owner.shard_index])
    }

    /// Fails if `user_id` may have no active tail besides the others. No tail is ever freed unasked, because the directory of a
    /// killed node can return at any time.
    fn check_active_tail_count(&self, tail_id: u64, user_id: u32) -> io::Result<()> {
        if !is_limited(user_id) {
            return Ok(());
        }
        let is_other_tail = |(id, owner): &(&u64, &TailOwner)| **id != tail_id && owner.user_id == user_id;
        let tail_ids = Vec::from_iter(self.tails.lock().unwrap().iter().filter(is_other_tail).map(|(id, _)| *id));
        let mut active_count = 0;
        for shard in self.shards.iter().filter(|_| tail_ids.len() >= MAX_USER_ACTIVE_TAIL_COUNT) {
            let tail_ids = tail_ids.clone();
            active_count +=
                shard.run_job(move |shard| tail_ids.iter().filter(|id| shard.is_tail_active(**id)).count())?;
        }
        if active_count >= MAX_USER_ACTIVE_TAIL_COUNT {
            return Err(io::Error::other(format!(
                "user {user_id} already has {MAX_USER_ACTIVE_TAIL_COUNT} logs in use"
            )));
        }
        Ok(())
    }

    fn create_tail(&self, tail_id: u64, user_id: u32) -> io::Result<()> {
        self.check_active_tail_count(tail_id, user_id)?;
        let mut tails = self.tails.lock().unwrap();
        if tails.contains_key(&tail_id) {
            return Ok(());
        }
        if is_limited(user_id) && tails.values().filter(|owner| owner.user_id == user_id).count() >= MAX_USER_TAIL_COUNT
        {
            return Err(io::Error::other(format!("user {user_id} already has {MAX_USER_TAIL_COUNT} logs")));
        }
        let mut tail_counts = vec![0; self.shards.len()];
        tails.values().for_each(|owner| tail_counts[owner.shard_index] += 1);
        let shard_index = (0..self.shards.len()).min_by_key(|index| tail_counts[*index]).expect("a daemon has a shard");
        tails.insert(tail_id, TailOwner { shard_index, user_id });
        drop(tails);
        self.shards[shard_index].run_job(move |shard| shard.log.create_tail(tail_id, user_id))?;
        // A concurrent deletion must not leave a tail that counts for no user.
        self.tails.lock().unwrap().insert(tail_id, TailOwner { shard_index, user_id });
        Ok(())
    }

    fn read_tail(&self, tail_id: u64) -> io::Result<Option<TailContent>> {
        let Some(shard) = self.find_shard(tail_id) else { return Ok(None) };
        let tail = shard.run_job(move |shard| {
            shard.revoke_writer(tail_id);
            shard.log.open_tail(tail_id)
        });
        let Some((is_stale, entries)) = tail?? else { return Ok(None) };
        Ok(Some(TailContent { is_stale, entries: entries.collect::<io::Result<_>>()? }))
    }

    fn delete_tail(&self, tail_id: u64) -> io::Result<()> {
        let Some(owner) = self.tails.lock().unwrap().remove(&tail_id) else { return Ok(()) };
        self.shards[owner.shard_index].run_job(move |shard| {
            shard.revoke_writer(tail_id);
            shard.log.delete_tail(tail_id);
        })
    }

    fn attach_session(
        &self,
        socket: &UnixStream,
        tail_id: u64,
        user_id: u32,
    ) -> io::Result<Option<(HostAddress, Option<TrunkEndpoint>)>> {
        let [memory, node_signal, daemon_signal] = receive_descriptors(socket)?;
        // Closing a descriptor that the node has queued could block, so none may remain for the shard's thread.
        socket.shutdown(Shutdown::Read)?;
        io::copy(&mut &*socket, &mut io::sink())?;
        let (mailbox, daemon_signal) = (
            Mailbox::new(Region::map_file(&memory.into())?, require_eventfd(node_signal)?)?,
            require_eventfd(daemon_signal)?,
        );
        let Some(shard) = self.find_shard(tail_id) else { return Ok(None) };
        self.check_active_tail_count(tail_id, user_id)?;
        // Only a node's peers learn this id, so no other node can send to it.
        let (session_id, socket) = (rand::random_range(1..=u64::MAX), socket.try_clone()?);
        let is_attached = shard.run_job(move |shard| {
            shard.add_session(
                session_id,
                tail_id,
                is_limited(user_id).then_some(user_id),
                mailbox,
                (socket, daemon_signal),
            )
        })??;
        Ok(is_attached.then(|| (HostAddress { process_id: self.process_id, session_id }, self.trunk_endpoint.clone())))
    }
}

fn receive_descriptors(socket: &UnixStream) -> io::Result<[OwnedFd; 3]> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    rustix::io::retry_on_intr(|| {
        rustix::net::recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC)
    })?;
    let descriptors = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(descriptors) => Vec::from_iter(descriptors).try_into().ok(),
        _ => None,
    });
    descriptors.ok_or_else(|| io::Error::other("the request does not have 3 descriptors"))
}

fn require_eventfd(descriptor: OwnedFd) -> io::Result<OwnedFd> {
    match std::fs::read_link(format!("/proc/self/fd/{}", descriptor.as_raw_fd()))? {
        target if target.as_os_str() == "anon_inode:[eventfd]" => Ok(descriptor),
        target => Err(io::Error::other(format!("{} is not an eventfd", target.display()))),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::server::{pacing::Pacing, shard::Shard};

    /// Also returns the id of another user.
    fn start_control() -> (Control, u32, tempfile::TempDir) {
        let root = tempfile::tempdir().unwrap();
        let (directory, mut logs) =
            SharedDirectory::open(&root.path().join("host"), None, 1, Default::default()).unwrap();
        let shard = Shard::new(logs.remove(0), Arc::default(), Arc::new(Pacing::new(Duration::ZERO)), None).unwrap();
        let (mut control, user_id) = (Control::new(directory, None), rustix::process::geteuid().as_raw() + 1);
        control.add_shard(shard.get_handle(), Vec::new());
        thread::spawn(|| shard.run());
        (control, user_id, root)
    }

    #[test]
    fn user_that_outruns_a_compaction_waits_for_it() {
        const ENTRY_COUNT: u64 = 48;
        let (control, user_id, root) = start_control();
        control.create_tail(1, user_id).unwrap();
        let listener = UnixListener::bind(root.path().join(crate::protocol::SOCKET_FILE_NAME)).unwrap();
        let mut session = thread::scope(|scope| {
            scope.spawn(|| control.answer_request(&listener.accept()?.0, user_id));
            crate::HostClient::new(root.path().to_owned()).attach_session(1, 1 << 20).unwrap().unwrap()
        });
        let (compaction_guard, receiver) = std::sync::mpsc::channel::<()>();
        control.shards[0].run_job(|shard| shard.compaction = Some(thread::spawn(move || _ = receiver.recv()))).unwrap();
        (0..ENTRY_COUNT).for_each(|_| session.append_entry([&vec![0; 1 << 20], &[]]));
        let mut run_cycles = || {
            for _ in 0..4 * ENTRY_COUNT {
                session.request_wake(None, None);
                control.shards[0].run_job(|_| ()).unwrap();
            }
            session.get_durable_count()
        };
        assert!(run_cycles() <= 34);
        drop(compaction_guard);
        control.shards[0].run_job(|shard| shard.compaction.take().unwrap().join().unwrap()).unwrap();
        assert!((0..100).any(|_| run_cycles() == ENTRY_COUNT));
    }

    /// K44.
    #[test]
    #[should_panic(expected = "already has 1024 logs")]
    fn empty_abandoned_tails_lock_no_user_out() {
        let (control, user_id, _root) = start_control();
        let owners = (0..MAX_USER_TAIL_COUNT as u64).map(|tail_id| (tail_id, TailOwner { shard_index: 0, user_id }));
        control.tails.lock().unwrap().extend(owners);
        control.create_tail(u64::MAX, user_id).unwrap();
    }

    #[test]
    fn only_large_abandoned_tails_lock_their_user_out() {
        let (control, user_id, _root) = start_control();
        let tail_count = MAX_USER_ACTIVE_TAIL_COUNT as u64;
        (0..=tail_count).for_each(|tail_id| control.create_tail(tail_id, user_id).unwrap());
        let fill_tails = move |shard: &mut Shard| {
            (0..tail_count << 14).for_each(|index| shard.log.append_entry(index % tail_count, &[]))
        };
        control.shards[0].run_job(fill_tails).unwrap();
        assert!(control.create_tail(tail_count + 1, user_id).is_err());
    }
}
