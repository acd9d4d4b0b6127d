//! Fails each I/O call of a workload in turn, and checks that nothing reported as durable is lost.

use std::sync::Arc;

use tangle_store::{Disk, FileName, MemoryDisk, Result, Store, StoreError, StoreEvent, check_store};

use crate::support::*;

const STEP_COUNT: usize = 24;
const STEP_KEY: &[u8] = b"step";

/// Each step commits one post, a held post of another feed and the step's number together.
/// A third feed is stored and dropped, so that compaction has work.
struct Workload {
    feed: Feed,
    held_feed: Feed,
    dropped_feed: Feed,
}

impl Workload {
    fn new() -> Self {
        let (feed, held_feed) = (Feed::new(1, STEP_COUNT, 300), Feed::new(2, STEP_COUNT + 1, 20));
        Self { feed, held_feed, dropped_feed: Feed::new(3, 8, 500) }
    }

    fn queue_step(&self, store: &mut Store, step: usize) -> Result<()> {
        // Loading first keeps a failed read from splitting the step.
        for feed in [&self.feed, &self.held_feed, &self.dropped_feed] {
            store.read_graph(&feed.id, |_| ())?;
        }
        store.insert_verified(self.feed.id, self.feed.posts[..SETUP_COUNT + step].to_vec(), SOURCE)?;
        store.insert_verified(self.held_feed.id, vec![self.held_feed.posts[SETUP_COUNT + step].clone()], SOURCE)?;
        store.put_value(STEP_KEY, vec![step as u8]);
        match step % 8 {
            2 => store.insert_verified(self.dropped_feed.id, self.dropped_feed.posts.clone(), SOURCE).map(drop),
            5 => store.drop_tangle(&self.dropped_feed.id),
            _ => Ok(()),
        }
    }

    /// Runs the remaining steps, restarting halfway, and records the last one that was reported as durable.
    fn run_steps(&self, disk: &Arc<MemoryDisk>, durable_step: &mut usize) -> Result<()> {
        let mut store = Store::open(disk.clone(), get_small_options())?;
        for step in get_step(&store) + 1..=STEP_COUNT {
            self.queue_step(&mut store, step)?;
            store.run_until_idle()?;
            *durable_step = step;
            if step == STEP_COUNT / 2 {
                store.close()?;
                store = Store::open(disk.clone(), get_small_options())?;
            }
        }
        Ok(())
    }

    /// Checks that the disk has exactly the result of some number of steps, and returns that number.
    fn check_disk(&self, disk: &Arc<MemoryDisk>) -> usize {
        let mut store = Store::open(disk.clone(), get_small_options()).unwrap();
        assert!(!store.get_open_report().is_damaged);
        let step = get_step(&store);
        let post_count = if step == 0 { 0 } else { SETUP_COUNT + step };
        assert_eq!(read_all_posts(&mut store, self.feed.id), self.feed.get_posts(..post_count));
        assert_eq!(store.get_held_count(&self.held_feed.id).unwrap(), step);
        assert_eq!(store.contains_tangle(&self.dropped_feed.id), (2..5).contains(&(step % 8)));
        assert_eq!(check_store(disk.clone()).unwrap().problems, Vec::<String>::new());
        let mut rebuilt = Store::open(copy_without_index(disk), get_small_options()).unwrap();
        assert_eq!((rebuilt.get_open_report().is_damaged, get_step(&rebuilt)), (false, step));
        assert_eq!(rebuilt.list_arrivals(0, 1000).unwrap(), store.list_arrivals(0, 1000).unwrap());
        assert_eq!(rebuilt.get_held_count(&self.held_feed.id).unwrap(), step);
        assert_eq!(read_all_posts(&mut rebuilt, self.feed.id), self.feed.get_posts(..post_count));
        step
    }

    fn count_calls(&self) -> u64 {
        let disk = create_disk();
        self.run_steps(&disk, &mut 0).unwrap();
        disk.get_call_count()
    }
}

fn get_step(store: &Store) -> usize {
    store.get_value(STEP_KEY).map_or(0, |value| value[0].into())
}

#[test]
fn power_loss_at_any_call_loses_nothing_durable() {
    let workload = Workload::new();
    for failing_call in 0..workload.count_calls() {
        let (disk, mut durable_step) = (create_disk(), 0);
        disk.set_failing_calls(failing_call..u64::MAX);
        let _ = workload.run_steps(&disk, &mut durable_step);
        for crash_seed in 0..3 {
            let disk = Arc::new(disk.copy_contents());
            disk.crash(failing_call * 3 + crash_seed);
            let step = workload.check_disk(&disk);
            assert!((durable_step..=durable_step + 1).contains(&step), "call {failing_call}: step {step}");
            if crash_seed == 0 {
                workload.run_steps(&disk, &mut 0).unwrap();
                disk.crash(failing_call);
                assert_eq!(workload.check_disk(&disk), STEP_COUNT);
            }
        }
    }
}

#[test]
fn process_restart_after_any_failed_call_loses_nothing_at_a_later_power_loss() {
    let workload = Workload::new();
    for failing_call in 0..workload.count_calls() {
        let disk = create_disk();
        disk.set_failing_calls(failing_call..failing_call + 1);
        let _ = workload.run_steps(&disk, &mut 0);
        disk.set_failing_calls(0..0);
        workload.run_steps(&disk, &mut 0).unwrap();
        disk.crash(failing_call);
        assert_eq!(workload.check_disk(&disk), STEP_COUNT, "call {failing_call}");
    }
}

#[test]
fn retry_after_any_failed_calls_loses_nothing() {
    let workload = Workload::new();
    for failing_call in 0..workload.count_calls() {
        let disk = create_disk();
        let mut store = Store::open(disk.clone(), get_small_options()).unwrap();
        let first_call = disk.get_call_count() + failing_call;
        disk.set_failing_calls(first_call..first_call + 1 + failing_call % 3);
        for step in 1..=STEP_COUNT {
            workload.queue_step(&mut store, step).unwrap();
            assert!((0..4).any(|_| store.run_until_idle().is_ok()));
        }
        disk.set_failing_calls(0..0);
        disk.crash(failing_call);
        assert_eq!(workload.check_disk(&disk), STEP_COUNT, "call {failing_call}");
    }
}

#[test]
fn what_a_restart_finds_in_the_page_cache_is_made_durable() {
    let (disk, feed) = (create_disk(), Feed::new(1, 1, 10));
    ingest_posts(&mut open_store(&disk), feed.id, feed.get_posts(..SETUP_COUNT));
    // Replays the next commit as a write without a sync, as a killed process leaves it.
    let ahead = Arc::new(disk.copy_contents());
    ingest_posts(&mut open_store(&ahead), feed.id, feed.get_posts(..));
    let segment = FileName::Segment(1);
    let (old, new) = (disk.read_to_end(segment, 0).unwrap(), ahead.read_to_end(segment, 0).unwrap());
    let offset = old.iter().zip(&new).take_while(|(left, right)| left == right).count();
    disk.write_at(segment, offset as u64, &new[offset..]).unwrap();

    assert_eq!(open_store(&disk).get_committed_log(&feed.id).len(), 4);
    for seed in 0..10 {
        let disk = Arc::new(disk.copy_contents());
        disk.crash(seed);
        assert_eq!(open_store(&disk).get_committed_log(&feed.id).len(), 4);
    }
}

#[test]
fn full_disk_reports_nothing_as_durable_and_recovers() {
    let (disk, feed) = (create_disk(), Feed::new(1, 20, 200));
    let mut store = open_store(&disk);
    ingest_posts(&mut store, feed.id, feed.get_posts(..5));
    disk.set_capacity(Some(disk.get_used_bytes() + 300));
    store.submit(feed.id, feed.get_posts(5..10), SOURCE).unwrap();
    let error = store.run_until_idle().unwrap_err();
    assert!(error.to_string().contains("free disk space"), "{error}");
    assert!(matches!(take_events(&mut store)[..], [StoreEvent::WriteFailed { .. }]));
    assert!(store.poll_job().is_none());
    assert!(matches!(store.insert_verified(feed.id, feed.posts.clone(), SOURCE), Err(StoreError::WriteFailed { .. })));
    assert_eq!(read_all_posts(&mut store, feed.id), feed.get_posts(..5));
    store.submit(feed.id, feed.get_posts(10..), SOURCE).unwrap();

    disk.set_capacity(None);
    let events = store.run_until_idle().unwrap();
    assert_eq!(events[0], StoreEvent::WriteRecovered);
    assert_eq!(list_reports(events).iter().map(|report| report.accepted_count).collect::<Vec<_>>(), [5, 13]);
    disk.crash(0);
    assert_eq!(read_all_posts(&mut open_store(&disk), feed.id), feed.get_posts(..));
}
