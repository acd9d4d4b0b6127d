//! The least time in which a link, a set of cores and a disk can each handle a transfer.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::Serialize;
use tangle_harness::Proxy;

const BLOCK_BYTES: usize = 1 << 20;

#[derive(Serialize)]
pub struct Floors {
    /// A plain TCP download through the same kind of proxy.
    pub link_s: f64,
    /// Batch verification of decoded posts, on the device's cores.
    pub verify_s: f64,
    /// Sequential writes and one `fdatasync`.
    pub append_s: f64,
}

impl Floors {
    pub fn get_slowest(&self) -> f64 {
        self.link_s.max(self.verify_s).max(self.append_s)
    }
}

fn write_blocks(writer: &mut impl Write, byte_count: u64) -> std::io::Result<()> {
    let block = vec![0x5a; BLOCK_BYTES];
    let mut offsets = (0..byte_count as usize).step_by(BLOCK_BYTES);
    offsets.try_for_each(|offset| writer.write_all(&block[..BLOCK_BYTES.min(byte_count as usize - offset)]))
}

pub fn measure_link(byte_count: u64, round_trip: Duration) -> Result<f64> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let proxy = Proxy::start(listener.local_addr()?)?;
    proxy.set_round_trip(round_trip);
    std::thread::spawn(move || write_blocks(&mut listener.accept()?.0, byte_count));
    let start = Instant::now();
    let (mut stream, mut buffer) = (TcpStream::connect(proxy.address)?, vec![0; BLOCK_BYTES]);
    let mut received_count = 0;
    while let length @ 1.. = stream.read(&mut buffer)? {
        received_count += length as u64;
    }
    ensure!(received_count == byte_count, "the link delivered {received_count} of {byte_count} bytes");
    Ok(start.elapsed().as_secs_f64())
}

pub fn measure_append(byte_count: u64, directory: &Path) -> Result<f64> {
    let mut file = tempfile::tempfile_in(directory)?;
    let start = Instant::now();
    write_blocks(&mut file, byte_count)?;
    file.sync_data()?;
    Ok(start.elapsed().as_secs_f64())
}
