//! The threads that take the connection and API tasks off the driver's thread. See journal/workers-by-load.md.
//!
//! They only poll tasks. Every socket and timer stays registered with the driver's runtime, so a task can change its
//! thread between any two polls, and the threads can exit.

use std::{
    future::poll_fn,
    io,
    pin::Pin,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::Poll,
};

use tokio::{
    runtime::{self, Runtime},
    sync::SetOnce,
    task::JoinHandle,
};

use crate::affinity::restore_cores;

/// The name of each thread, which tools can read from `/proc`.
pub const WORKER_THREAD_NAME: &str = "worker";

#[derive(Default)]
pub struct Workers {
    /// Of `pool`, or 0. Each poll on the driver's thread reads it.
    thread_count: AtomicUsize,
    pool: Mutex<Option<Arc<Pool>>>,
}

/// Each of its tasks holds a reference, so its threads exit after the last task has left.
struct Pool {
    /// `None` only during the drop.
    runtime: Option<Runtime>,
    driver_runtime: runtime::Handle,
    stop_signal: SetOnce<()>,
}

struct AbortGuard<T>(JoinHandle<T>);

/// Call `disable_block_cache` before the thread ends.
pub fn prepare_thread() {
    restore_cores();
    sablewire_memory::enable_block_cache();
}

impl Workers {
    /// Returns 0 while the driver's thread runs every task.
    pub fn count_threads(&self) -> usize {
        self.thread_count.load(Relaxed)
    }

    /// Call it inside the driver's runtime. A task moves at its next wake-up.
    pub fn start_threads(&self, thread_count: usize) -> io::Result<()> {
        let mut builder = runtime::Builder::new_multi_thread();
        builder.worker_threads(thread_count).thread_name(WORKER_THREAD_NAME);
        builder.on_thread_start(prepare_thread).on_thread_stop(sablewire_memory::disable_block_cache);
        let pool = Pool {
            runtime: Some(builder.build()?),
            driver_runtime: runtime::Handle::current(),
            stop_signal: SetOnce::new(),
        };
        *self.pool.lock().unwrap() = Some(Arc::new(pool));
        self.thread_count.store(thread_count, Relaxed);
        Ok(())
    }

    /// Returns the tasks of [`Self::distribute_task`] to the driver's thread.
    pub fn stop_threads(&self) {
        self.thread_count.store(0, Relaxed);
        if let Some(pool) = self.pool.lock().unwrap().take() {
            _ = pool.stop_signal.set(());
        }
    }

    /// Spawns a short task, which stays on the workers or on the driver's thread.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        match self.get_pool() {
            Some(pool) => drop(pool.spawn_task(Box::pin(task))),
            None => drop(tokio::spawn(task)),
        }
    }

    /// Returns a future that runs `task` on the workers whenever there are any. Dropping it cancels `task`.
    pub fn distribute_task<F>(self: &Arc<Self>, task: F) -> impl Future<Output = F::Output> + Send + use<F>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        // An `async fn` would reserve space for `task` twice.
        let (workers, mut task) = (Arc::clone(self), Box::pin(task));
        async move {
            loop {
                let poll_here = poll_fn(|context| match workers.get_pool() {
                    Some(pool) => Poll::Ready(Err(pool)),
                    None => task.as_mut().poll(context).map(Ok),
                });
                let pool = match poll_here.await {
                    Ok(output) => return output,
                    Err(pool) => pool,
                };
                let mut guard = AbortGuard(Arc::clone(&pool).spawn_task(Box::pin(pool.run_until_stopped(task))));
                match (&mut guard.0).await.expect("only the guard cancels the task, and no task panics") {
                    Ok(output) => return output,
                    Err(unfinished_task) => task = unfinished_task,
                }
            }
        }
    }

    fn get_pool(&self) -> Option<Arc<Pool>> {
        if self.count_threads() == 0 { None } else { self.pool.lock().unwrap().clone() }
    }
}

impl Pool {
    fn spawn_task<F: Future<Output: Send> + Send + 'static>(
        self: Arc<Self>,
        mut task: Pin<Box<F>>,
    ) -> JoinHandle<F::Output> {
        let pool = Arc::clone(&self);
        self.runtime.as_ref().expect("the pool is referenced").spawn(poll_fn(move |context| {
            let _guard = pool.driver_runtime.enter();
            task.as_mut().poll(context)
        }))
    }

    /// Returns `task` as the error if the pool stops first.
    async fn run_until_stopped<F: Future>(self: Arc<Self>, mut task: Pin<Box<F>>) -> Result<F::Output, Pin<Box<F>>> {
        tokio::select! {
            biased;
            _ = self.stop_signal.wait() => Err(task),
            output = &mut task => Ok(output),
        }
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl<T> Drop for AbortGuard<T> {
    fn drop(&mut self) {
        self.0.abort();
    }
}

#[cfg(test)]
mod tests {
    use std::{thread, time::Duration};

    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::{TcpListener, TcpStream},
        sync::oneshot,
        time::sleep,
    };

    use super::*;

    /// The socket and the timer are created on a worker, and outlive its pool.
    #[tokio::test]
    async fn task_follows_the_threads_and_keeps_its_socket_and_timer() {
        let (workers, listener) = (Arc::new(Workers::default()), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let address = listener.local_addr().unwrap();
        workers.start_threads(2).unwrap();
        let task = tokio::spawn(workers.distribute_task(async move {
            let (mut stream, mut timer) =
                (TcpStream::connect(address).await?, Box::pin(sleep(Duration::from_secs(600))));
            loop {
                tokio::select! {
                    () = &mut timer => return Ok(()),
                    result = stream.read_u8() => result.map(drop)?,
                }
                stream.write_u8((thread::current().name() == Some(WORKER_THREAD_NAME)).into()).await?;
            }
        }));
        let mut stream = listener.accept().await.unwrap().0;
        for is_on_worker in [true, false, true, false] {
            if workers.count_threads() == 0 {
                workers.start_threads(2).unwrap();
            } else if !is_on_worker {
                let pool = Arc::downgrade(&workers.get_pool().unwrap());
                workers.stop_threads();
                while pool.strong_count() > 0 {
                    sleep(Duration::from_millis(1)).await;
                }
            }
            stream.write_u8(0).await.unwrap();
            assert_eq!(stream.read_u8().await.unwrap(), u8::from(is_on_worker));
        }
        drop(stream);
        let result: io::Result<()> = task.await.unwrap();
        assert_eq!(result.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }

    #[tokio::test]
    async fn abort_reaches_a_task_on_a_worker() {
        let workers = Arc::new(Workers::default());
        workers.start_threads(1).unwrap();
        let ((start_sender, start), (end_sender, end)) = (oneshot::channel(), oneshot::channel::<()>());
        let task = tokio::spawn(workers.distribute_task(async move {
            let _end_sender = end_sender;
            start_sender.send(()).unwrap();
            std::future::pending::<()>().await
        }));
        start.await.unwrap();
        task.abort();
        assert!(end.await.is_err());
    }
}
