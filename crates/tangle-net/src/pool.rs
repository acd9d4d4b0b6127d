//! A thread pool that starts threads on demand and ends idle ones.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};

use crate::limits::THREAD_IDLE_TIMEOUT;

type Task = Box<dyn FnOnce() + Send>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Priority {
    Normal,
    Background,
}

pub(crate) struct ThreadPool {
    thread_name: &'static str,
    max_threads: usize,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    task_available: Condvar,
}

#[derive(Default)]
struct State {
    tasks: VecDeque<Task>,
    /// The first `normal_count` tasks have normal priority, and the rest are background tasks.
    normal_count: usize,
    thread_count: usize,
    idle_count: usize,
    is_dropped: bool,
}

impl State {
    fn take_task(&mut self) -> Option<Task> {
        self.normal_count = self.normal_count.saturating_sub(1);
        self.tasks.pop_front()
    }
}

impl ThreadPool {
    pub fn new(thread_name: &'static str, max_threads: usize) -> Self {
        Self { thread_name, max_threads, shared: Arc::default() }
    }

    /// Queues `task`, which must not panic. Tasks start in submission order, background tasks after all others.
    pub fn spawn_task(&self, priority: Priority, task: impl FnOnce() + Send + 'static) {
        let mut state = self.shared.lock_state();
        let index = if priority == Priority::Normal { state.normal_count } else { state.tasks.len() };
        state.tasks.insert(index, Box::new(task));
        state.normal_count += usize::from(priority == Priority::Normal);
        if state.tasks.len() > state.idle_count && state.thread_count < self.max_threads {
            let shared = self.shared.clone();
            match std::thread::Builder::new().name(self.thread_name.into()).spawn(move || shared.run_worker()) {
                Ok(_) => state.thread_count += 1,
                Err(error) => tracing::warn!(%error, pool = self.thread_name, "cannot start a thread"),
            }
        }
        let inline_task = if state.thread_count == 0 { state.take_task() } else { None };
        drop(state);
        match inline_task {
            Some(task) => task(),
            None => self.shared.task_available.notify_one(),
        }
    }
}

impl Drop for ThreadPool {
    fn drop(&mut self) {
        self.shared.lock_state().is_dropped = true;
        self.shared.task_available.notify_all();
    }
}

impl Shared {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn run_worker(&self) {
        loop {
            let mut state = self.lock_state();
            state.idle_count += 1;
            let is_waiting = |state: &mut State| state.tasks.is_empty() && !state.is_dropped;
            let result = self.task_available.wait_timeout_while(state, THREAD_IDLE_TIMEOUT, is_waiting);
            let (mut state, _) = result.unwrap_or_else(PoisonError::into_inner);
            state.idle_count -= 1;
            let Some(task) = state.take_task() else {
                state.thread_count -= 1;
                return;
            };
            drop(state);
            task();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};
    use std::time::Duration;

    use super::*;

    #[test]
    fn pool_runs_tasks_concurrently_up_to_its_limit() {
        let pool = ThreadPool::new("test", 3);
        assert_eq!(pool.shared.lock_state().thread_count, 0);
        let barrier = Arc::new(Barrier::new(3));
        let (sender, receiver) = mpsc::channel();
        for _ in 0..9 {
            let (barrier, sender) = (barrier.clone(), sender.clone());
            pool.spawn_task(Priority::Normal, move || sender.send(barrier.wait()).unwrap());
        }
        for _ in 0..9 {
            receiver.recv_timeout(Duration::from_secs(30)).unwrap();
        }
        assert_eq!(pool.shared.lock_state().thread_count, 3);
    }

    #[test]
    fn normal_tasks_overtake_background_tasks() {
        let pool = ThreadPool::new("test", 1);
        let (gate_sender, gate) = mpsc::channel::<()>();
        pool.spawn_task(Priority::Normal, move || gate.recv().unwrap());
        let (sender, receiver) = mpsc::channel();
        for (index, priority) in [Priority::Background, Priority::Normal].repeat(2).into_iter().enumerate() {
            let sender = sender.clone();
            pool.spawn_task(priority, move || sender.send(index).unwrap());
        }
        gate_sender.send(()).unwrap();
        assert_eq!(receiver.iter().take(4).collect::<Vec<_>>(), [1, 3, 0, 2]);
    }
}
