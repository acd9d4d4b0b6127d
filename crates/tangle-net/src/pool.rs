//! A thread pool that starts threads on demand and ends idle ones.
//!
//! A task goes to the thread that became idle last. That one has warm caches, and the others time out: the allocator
//! keeps up to 8 MB of partly used pages for each thread.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::Thread;
use std::time::{Duration, Instant};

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

struct Shared {
    state: Mutex<State>,
    idle_timeout: Duration,
}

#[derive(Default)]
struct State {
    normal_tasks: VecDeque<Task>,
    background_tasks: VecDeque<Task>,
    /// The number of further background tasks that may run at the same time.
    background_slot_count: usize,
    thread_count: usize,
    /// The parked threads that no task has been assigned to, the most recent last.
    idle_threads: Vec<Thread>,
    is_dropped: bool,
}

impl State {
    fn count_startable_tasks(&self) -> usize {
        self.normal_tasks.len() + self.background_tasks.len().min(self.background_slot_count)
    }

    /// Also returns whether the task occupies a background slot.
    fn take_task(&mut self) -> Option<(Task, bool)> {
        self.normal_tasks.pop_front().map(|task| (task, false)).or_else(|| {
            let task = self.background_tasks.pop_front_if(|_| self.background_slot_count > 0)?;
            self.background_slot_count -= 1;
            Some((task, true))
        })
    }
}

impl ThreadPool {
    pub fn new(thread_name: &'static str, max_threads: usize, max_background_threads: usize) -> Self {
        let state = Mutex::new(State { background_slot_count: max_background_threads, ..State::default() });
        Self { thread_name, max_threads, shared: Arc::new(Shared { state, idle_timeout: THREAD_IDLE_TIMEOUT }) }
    }

    /// Queues `task`, which must not panic. Tasks start in submission order, background tasks after all others.
    pub fn spawn_task(&self, priority: Priority, task: impl FnOnce() + Send + 'static) {
        let mut state = self.shared.lock_state();
        let startable_count = state.count_startable_tasks();
        match priority {
            Priority::Normal => state.normal_tasks.push_back(Box::new(task)),
            Priority::Background => state.background_tasks.push_back(Box::new(task)),
        }
        if state.count_startable_tasks() == startable_count {
            return;
        }
        if let Some(thread) = state.idle_threads.pop() {
            drop(state);
            return thread.unpark();
        }
        if state.thread_count < self.max_threads {
            let shared = self.shared.clone();
            match std::thread::Builder::new().name(self.thread_name.into()).spawn(move || shared.run_worker()) {
                Ok(_) => state.thread_count += 1,
                Err(error) => tracing::warn!(%error, pool = self.thread_name, "cannot start a thread"),
            }
        }
        let has_no_thread = state.thread_count == 0;
        let inline_task = has_no_thread.then(|| state.normal_tasks.pop_front().or(state.background_tasks.pop_front()));
        drop(state);
        if let Some(task) = inline_task.flatten() {
            task();
        }
    }
}

impl Drop for ThreadPool {
    fn drop(&mut self) {
        let mut state = self.shared.lock_state();
        state.is_dropped = true;
        state.idle_threads.drain(..).for_each(|thread| thread.unpark());
    }
}

impl Shared {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn run_worker(&self) {
        let (mut state, mut has_timed_out) = (self.lock_state(), false);
        loop {
            if let Some((task, is_background)) = state.take_task() {
                drop(state);
                task();
                (state, has_timed_out) = (self.lock_state(), false);
                state.background_slot_count += usize::from(is_background);
            } else if state.is_dropped || has_timed_out {
                return state.thread_count -= 1;
            } else {
                (state, has_timed_out) = self.wait_for_task(state);
            }
        }
    }

    /// Parks the calling thread until it is taken from `idle_threads`. Also returns whether it has timed out instead.
    fn wait_for_task<'a>(&'a self, mut state: MutexGuard<'a, State>) -> (MutexGuard<'a, State>, bool) {
        let (id, start_time) = (std::thread::current().id(), Instant::now());
        state.idle_threads.push(std::thread::current());
        while let Some(index) = state.idle_threads.iter().rposition(|thread| thread.id() == id) {
            let Some(timeout) = self.idle_timeout.checked_sub(start_time.elapsed()) else {
                state.idle_threads.remove(index);
                return (state, true);
            };
            drop(state);
            std::thread::park_timeout(timeout);
            state = self.lock_state();
        }
        (state, false)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    #[test]
    fn threads_that_a_light_load_does_not_need_exit() {
        let mut pool = ThreadPool::new("test", 4, 0);
        Arc::get_mut(&mut pool.shared).unwrap().idle_timeout = Duration::from_millis(200);
        let barrier = Arc::new(Barrier::new(5));
        for barrier in std::iter::repeat_n(barrier.clone(), 4) {
            pool.spawn_task(Priority::Normal, move || _ = barrier.wait());
        }
        barrier.wait();
        let start_time = Instant::now();
        while pool.shared.lock_state().thread_count > 2 {
            assert!(start_time.elapsed() < Duration::from_secs(10));
            let (sender, receiver) = mpsc::channel();
            pool.spawn_task(Priority::Normal, move || sender.send(()).unwrap());
            receiver.recv().unwrap();
            std::thread::sleep(Duration::from_millis(2));
        }
    }

    #[test]
    fn pool_runs_tasks_concurrently_up_to_its_limit() {
        let pool = ThreadPool::new("test", 3, 1);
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
    fn background_tasks_leave_threads_to_normal_ones() {
        let pool = ThreadPool::new("test", 2, 1);
        let (sender, receiver) = mpsc::channel();
        let spawn_gated_task = |index: usize| {
            let ((gate_sender, gate), sender) = (mpsc::channel::<()>(), sender.clone());
            pool.spawn_task(Priority::Background, move || {
                sender.send(index).unwrap();
                gate.recv().unwrap_err();
            });
            gate_sender
        };
        let receive_index = || receiver.recv_timeout(Duration::from_secs(30)).unwrap();
        let [first_gate, _second_gate] = [0, 1].map(spawn_gated_task);
        assert_eq!(receive_index(), 0);
        pool.spawn_task(Priority::Normal, move || sender.send(2).unwrap());
        assert_eq!(receive_index(), 2);
        drop(first_gate);
        assert_eq!(receive_index(), 1);
    }

    #[test]
    fn normal_tasks_overtake_background_tasks() {
        let pool = ThreadPool::new("test", 1, 1);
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
