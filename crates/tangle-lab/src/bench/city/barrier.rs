//! Lets the hosts of a run wait for each other, and collects their results at host 0.
//!
//! A host states which stage it has reached, and host 0 answers whether all have. Each exchange has a connection of its
//! own, so that a partition only delays it.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::correctness::recording::get_unix_time_us;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const SOCKET_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_MESSAGE_BYTES: u64 = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    RelaysStarted,
    Bootstrapped,
    FeedsUploaded,
    RelaysIdle,
    DevicesCurrent,
    DevicesStopped,
    ResultSent,
}

#[derive(Serialize, Deserialize)]
struct Arrival {
    /// A hash of the flags that all hosts must share.
    run_id: [u8; 32],
    host_index: u32,
    stage: Stage,
    /// The host's result, or why its setup has failed.
    outcome: Result<Vec<u8>, String>,
}

#[derive(Serialize, Deserialize)]
enum Answer {
    /// With the indexes of the hosts that have not arrived.
    Waiting(Vec<u32>),
    /// With host 0's time of the last arrival, in Unix milliseconds.
    Released(u64),
    Failed(String),
}

#[derive(Default)]
struct Arrivals {
    payloads: BTreeMap<(Stage, u32), Vec<u8>>,
    last_times_ms: BTreeMap<Stage, u64>,
    failure: Option<String>,
}

#[derive(Clone)]
pub struct Barrier {
    run_id: [u8; 32],
    host_index: u32,
    host_count: u32,
    /// The HOST:PORT of host 0.
    address: String,
    /// Used only at host 0.
    arrivals: Arc<Mutex<Arrivals>>,
}

fn write_message(stream: &mut TcpStream, message: &impl Serialize) -> Result<()> {
    stream.set_write_timeout(Some(SOCKET_TIMEOUT))?;
    stream.write_all(&postcard::to_stdvec(message)?)?;
    Ok(stream.shutdown(Shutdown::Write)?)
}

fn read_message<T: DeserializeOwned>(stream: &mut TcpStream) -> Result<T> {
    let mut bytes = Vec::new();
    stream.set_read_timeout(Some(SOCKET_TIMEOUT))?;
    stream.take(MAX_MESSAGE_BYTES).read_to_end(&mut bytes)?;
    Ok(postcard::from_bytes(&bytes)?)
}

impl Barrier {
    pub fn new(run_id: [u8; 32], (host_index, host_count): (u32, u32), address: String) -> Self {
        Self { run_id, host_index, host_count, address, arrivals: Arc::default() }
    }

    /// Answers the other hosts until the process ends. Returns the bound address.
    pub fn listen(&self, address: SocketAddr) -> Result<SocketAddr> {
        let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        let (barrier, address) = (self.clone(), listener.local_addr()?);
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                // The host repeats an exchange that has failed.
                let _ = read_message(&mut stream)
                    .and_then(|arrival| write_message(&mut stream, &barrier.record_arrival(arrival)));
            }
        });
        Ok(address)
    }

    fn record_arrival(&self, Arrival { run_id, host_index, stage, outcome }: Arrival) -> Answer {
        if run_id != self.run_id || host_index >= self.host_count {
            return Answer::Failed(format!("host {host_index} has other flags or another program than host 0"));
        }
        let mut arrivals = self.arrivals.lock().expect("no holder panics");
        match outcome {
            Ok(payload) if !arrivals.payloads.contains_key(&(stage, host_index)) => {
                arrivals.payloads.insert((stage, host_index), payload);
                arrivals.last_times_ms.insert(stage, get_unix_time_us() / 1000);
            }
            Ok(_) => {}
            Err(error) => _ = arrivals.failure.get_or_insert(format!("host {host_index} has failed: {error}")),
        }
        let absent =
            Vec::from_iter((0..self.host_count).filter(|host| !arrivals.payloads.contains_key(&(stage, *host))));
        match &arrivals.failure {
            Some(failure) => Answer::Failed(failure.clone()),
            None if absent.is_empty() => Answer::Released(arrivals.last_times_ms[&stage]),
            None => Answer::Waiting(absent),
        }
    }

    fn send_arrival(&self, stage: Stage, outcome: Result<Vec<u8>, String>) -> Result<Answer> {
        let arrival = Arrival { run_id: self.run_id, host_index: self.host_index, stage, outcome };
        if self.host_index == 0 {
            return Ok(self.record_arrival(arrival));
        }
        let address = self.address.to_socket_addrs()?.next().context("the name has no address")?;
        let mut stream = TcpStream::connect_timeout(&address, SOCKET_TIMEOUT)?;
        write_message(&mut stream, &arrival)?;
        read_message(&mut stream)
    }

    /// Repeats the arrival until all hosts have arrived or, unless `awaits_others`, until host 0 has it.
    fn repeat_arrival(&self, stage: Stage, payload: &[u8], awaits_others: bool, deadline: Instant) -> Result<u64> {
        loop {
            let problem = match self.send_arrival(stage, Ok(payload.to_vec())) {
                Ok(Answer::Released(unix_ms)) => return Ok(unix_ms),
                Ok(Answer::Waiting(_)) if !awaits_others => return Ok(0),
                Ok(Answer::Failed(failure)) => bail!("{failure}"),
                Ok(Answer::Waiting(absent)) => format!("the hosts {absent:?} have not reached it"),
                Err(error) => format!("host 0 does not answer at {}: {error:#}", self.address),
            };
            anyhow::ensure!(Instant::now() < deadline, "timeout at the stage {stage:?}: {problem}");
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Returns the Unix time in milliseconds at which the last host reached `stage`.
    pub fn wait_for_hosts(&self, stage: Stage, deadline: Instant) -> Result<u64> {
        self.repeat_arrival(stage, &[], true, deadline)
    }

    /// Ends the other hosts' waits.
    pub fn report_failure(&self, error: &anyhow::Error) {
        // Without host 0, they end at their own timeouts.
        let _ = self.send_arrival(Stage::ResultSent, Err(format!("{error:#}")));
        if self.host_index == 0 && self.host_count > 1 {
            std::thread::sleep(10 * POLL_INTERVAL);
        }
    }

    pub fn send_result(&self, result: &[u8], deadline: Instant) -> Result<()> {
        self.repeat_arrival(Stage::ResultSent, result, false, deadline).map(drop)
    }

    /// At host 0, returns the results that have arrived by `deadline`, with their hosts' indexes.
    pub fn collect_results(&self, deadline: Instant) -> Vec<(u32, Vec<u8>)> {
        // The report names the hosts that lack a result.
        let _ = self.wait_for_hosts(Stage::ResultSent, deadline);
        let arrivals = self.arrivals.lock().expect("no holder panics");
        arrivals.payloads.range((Stage::ResultSent, 0)..).map(|((_, host), bytes)| (*host, bytes.clone())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_get_one_release_time_and_learn_of_absent_foreign_and_failed_hosts() {
        let first = Barrier::new([1; 32], (0, 2), String::new());
        let address = first.listen(([127, 0, 0, 1], 0).into()).unwrap().to_string();
        let [second, foreign] = [1, 2].map(|byte| Barrier::new([byte; 32], (1, 2), address.clone()));
        let wait =
            |barrier: &Barrier, stage| barrier.wait_for_hosts(stage, Instant::now()).map_err(|error| error.to_string());
        assert!(wait(&foreign, Stage::RelaysStarted).unwrap_err().contains("other flags"));
        assert!(wait(&first, Stage::RelaysStarted).unwrap_err().contains("the hosts [1]"));
        assert_eq!(wait(&second, Stage::RelaysStarted).unwrap(), wait(&first, Stage::RelaysStarted).unwrap());

        second.send_result(b"second", Instant::now()).unwrap();
        first.send_result(b"first", Instant::now()).unwrap();
        assert_eq!(first.collect_results(Instant::now()), [(0, b"first".to_vec()), (1, b"second".to_vec())]);
        second.report_failure(&anyhow::anyhow!("no space"));
        assert_eq!(wait(&first, Stage::FeedsUploaded).unwrap_err(), "host 1 has failed: no space");
    }
}
