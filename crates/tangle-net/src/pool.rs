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

struct Shared {
    state: Mutex<State>,
    task_available: Condvar,
}

#[derive(Default)]
struct State {
    normal_tasks: VecDeque<Task>,
    background_tasks: VecDeque<Task>,
    /// The number of further background tasks that may run at the same time.
    background_slot_count: usize,
    thread_count: usize,
    idle_count: usize,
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
        Self { thread_name, max_threads, shared: Arc::new(Shared { state, task_available: Condvar::new() }) }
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
        if startable_count >= state.idle_count && state.thread_count < self.max_threads {
            let shared = self.shared.clone();
            match std::thread::Builder::new().name(self.thread_name.into()).spawn(move || shared.run_worker()) {
                Ok(_) => state.thread_count += 1,
                Err(error) => tracing::warn!(%error, pool = self.thread_name, "cannot start a thread"),
            }
        }
        let has_no_thread = state.thread_count == 0;
        let inline_task = has_no_thread.then(|| state.normal_tasks.pop_front().or(state.background_tasks.pop_front()));
        drop(state);
        match inline_task.flatten() {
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
        let mut has_background_slot = false;
        loop {
            let mut state = self.lock_state();
            state.background_slot_count += usize::from(has_background_slot);
            state.idle_count += 1;
            let is_waiting = |state: &mut State| state.count_startable_tasks() == 0 && !state.is_dropped;
            let result = self.task_available.wait_timeout_while(state, THREAD_IDLE_TIMEOUT, is_waiting);
            let (mut state, _) = result.unwrap_or_else(PoisonError::into_inner);
            state.idle_count -= 1;
            let Some((task, is_background)) = state.take_task() else {
                state.thread_count -= 1;
                return;
            };
            has_background_slot = is_background;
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
