use std::sync::{Arc, mpsc};
use std::time::Duration;

use tangle_net::{NetError, Transport, TransportOptions};
use tangle_store::{MemoryDisk, Store, StoreOptions};
use tangle_sync::{Event, Io, Node, Time};

use crate::support::{Peer, TIMEOUT, create_options};

struct StoreNode(Store);

impl Node for StoreNode {
    fn handle_event(&mut self, _now: Time, event: Event, _io: &mut dyn Io) {
        if let Event::JobDone(result) = event {
            self.0.complete_job(result);
        }
    }

    fn flush(&mut self, _now: Time, io: &mut dyn Io) {
        while let Some(job) = self.0.poll_job() {
            io.spawn_job(job);
        }
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        None
    }
}

#[test]
fn shutdown_finishes_every_commit() {
    let disk = Arc::new(MemoryDisk::new());
    let store = Store::open(disk.clone(), StoreOptions::for_device()).unwrap();
    let running = Transport::bind(create_options()).unwrap().start(StoreNode(store)).unwrap();
    for index in 0..200 {
        running.get_handle().submit(move |node, _, _| node.0.put_value(&[index], vec![index])).unwrap();
    }
    drop(running.shutdown().unwrap());
    let store = Store::open(disk, StoreOptions::for_device()).unwrap();
    assert_eq!(store.list_values(&[]).len(), 200);
}

#[tokio::test]
async fn task_finishes_every_commit() {
    let disk = Arc::new(MemoryDisk::new());
    let store = Store::open(disk.clone(), StoreOptions::for_device()).unwrap();
    let transport = Transport::bind(create_options()).unwrap();
    let (handle, task) = transport.start_task(StoreNode(store)).unwrap();
    for index in 0..200 {
        let key_count = if index % 10 == 0 { 100 } else { 1 };
        let put_values = move |store: &mut Store| (0..key_count).for_each(|key| store.put_value(&[index, key], vec![]));
        handle.submit(move |node, _, _| put_values(&mut node.0)).unwrap();
        tokio::task::yield_now().await;
    }
    handle.request_shutdown();
    drop(task.await.unwrap().unwrap());
    let store = Store::open(disk, StoreOptions::for_device()).unwrap();
    assert_eq!(store.list_values(&[]).len(), 20 * 100 + 180);
}

#[test]
fn panic_on_the_loop_is_reported_to_the_owner() {
    let (sender, receiver) = mpsc::channel();
    let on_exit = Box::new(move || sender.send(()).unwrap());
    let peer = Peer::start_with(TransportOptions { on_exit: Some(on_exit), ..create_options() });
    assert!(peer.handle.call::<()>(|_, _, _| panic!("expected by the test")).is_err());
    receiver.recv_timeout(TIMEOUT).unwrap();
    assert!(matches!(peer.running.shutdown(), Err(NetError::Panicked)));
}
