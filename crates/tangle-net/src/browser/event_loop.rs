//! Runs a node and its jobs on a worker's one thread.

use std::rc::Rc;
use std::time::Duration;

use tangle_sync::{ConnectionId, Event, Io, Node, Time};
use tokio::sync::mpsc;
use wasm_bindgen::JsValue;
use wasm_bindgen_futures::JsFuture;

use super::Transport;
use super::clock::{get_monotonic_time, get_time, sleep};
use super::connection::SocketEvent;
use super::network::Network;

/// A busy loop lets the worker take messages this often.
const TIME_SLICE: Duration = Duration::from_millis(10);

type Call<N> = Box<dyn FnOnce(&mut N, Time, &mut dyn Io) + Send>;

pub(super) enum Input<N> {
    Call(Call<N>),
    Socket(ConnectionId, SocketEvent),
    Shutdown,
}

pub(super) struct EventLoop<N> {
    node: N,
    network: Network,
}

impl<N: Node + 'static> EventLoop<N> {
    pub fn new(node: N, transport: Transport, inputs: mpsc::UnboundedSender<Input<N>>) -> Self {
        let listener = Rc::new(move |id, event| drop(inputs.send(Input::Socket(id, event))));
        Self { node, network: Network::new(transport, listener) }
    }

    pub async fn run(mut self, mut receiver: mpsc::UnboundedReceiver<Input<N>>) {
        let (mut first_input, mut slice_start) = (None, get_monotonic_time());
        loop {
            let now = get_time();
            self.network.now = now.monotonic;
            for input in first_input.take().into_iter().chain(std::iter::from_fn(|| receiver.try_recv().ok())) {
                match input {
                    Input::Call(call) => call(&mut self.node, now, &mut self.network),
                    Input::Socket(id, event) => self.network.handle_socket_event(id, event),
                    Input::Shutdown => return,
                }
            }
            self.run_iteration(now);
            if get_monotonic_time() - slice_start >= TIME_SLICE {
                yield_to_worker().await;
                slice_start = get_monotonic_time();
            }
            if self.network.events.is_empty() {
                let time = self.network.get_next_timeout().min(self.node.get_next_timeout().unwrap_or(Duration::MAX));
                if let Some(duration) = time.checked_sub(get_time().monotonic) {
                    tokio::select! {
                        biased;
                        input = receiver.recv() => first_input = input,
                        () = sleep(duration) => {}
                    }
                }
            }
        }
    }

    /// Delivers the events, flushes the node and runs one job, whose result is the next iteration's event.
    fn run_iteration(&mut self, now: Time) {
        let Self { node, network } = self;
        network.run_timers();
        while let Some(event) = network.events.pop_front() {
            node.handle_event(now, event, network);
        }
        node.flush(now, network);
        network.write_output();
        let job = network.jobs.iter_mut().find_map(|jobs| jobs.pop_front());
        network.events.extend(job.map(|job| Event::JobDone(job.run())));
    }
}

/// Continues after the worker's waiting tasks. A timer would add 4 ms.
async fn yield_to_worker() {
    thread_local! {
        static CHANNEL: web_sys::MessageChannel = web_sys::MessageChannel::new().expect("a worker has `MessageChannel`");
    }
    let promise = CHANNEL.with(|channel| {
        let _ = channel.port2().post_message(&JsValue::NULL);
        channel.port1().start();
        let options = web_sys::AddEventListenerOptions::new();
        options.set_once(true);
        js_sys::Promise::new(&mut |resolve, _| {
            let port = channel.port1();
            let _ = port.add_event_listener_with_callback_and_add_event_listener_options("message", &resolve, &options);
        })
    });
    let _ = JsFuture::from(promise).await;
}
