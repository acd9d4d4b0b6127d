//! Decoding received chunks: at once while they are small and few, and otherwise in jobs.
//!
//! A chunk waits undecoded in its channel's inbox until verification has room. That keeps hashing off the event loop,
//! and under load lets the frames of a channel share one admission, one submission and one record.

use std::collections::VecDeque;

use bytes::Bytes;
use tangle_core::{DecodeError, Dictionary, Post, PostDecoder, decode_posts};
use tangle_store::{Job, Priority};

use super::state::ChannelKey;
use super::types::Admission;
use super::{ChannelError, Engine};
use crate::limits::{
    MAX_DECODING_JOB_BYTES, MAX_DECODING_JOB_CHANNELS, MAX_DECODING_JOBS, MAX_INBOX_BYTES, MAX_INLINE_CHUNKS,
    MAX_LIVE_CHUNK_BYTES, MAX_LIVE_INBOX_BYTES, STREAM_CHUNK_BYTES,
};
use crate::message::SyncStatus;
use crate::node::Io;

/// A message whose effect must follow that of the channel's earlier chunks.
pub(super) enum Input {
    /// `window_bytes` includes the references that `dictionary` replaces.
    Chunk {
        dictionary: Option<Box<Dictionary>>,
        data: Bytes,
        is_last: bool,
        window_bytes: u32,
    },
    Broadcast(Bytes),
    Synced(SyncStatus),
}

pub(super) struct DecodedPosts {
    pub posts: Vec<Post>,
    pub is_last: bool,
    /// The bytes that the posts count against the window.
    pub window_bytes: u32,
}

enum DecodedInput {
    Posts(DecodedPosts),
    Synced(SyncStatus),
    Invalid(DecodeError),
}

/// The waiting inputs of a channel. It exists while the channel waits for its turn or has a job in flight.
#[derive(Default)]
pub(super) struct Inbox {
    inputs: VecDeque<Input>,
    byte_count: usize,
    has_job: bool,
}

impl Inbox {
    /// A large inbox gains nothing from waiting among the live ones, and its sender may have used up its window.
    fn get_priority(&self) -> Option<Priority> {
        let first = self.inputs.front()?;
        Some(if self.byte_count > MAX_LIVE_INBOX_BYTES { Priority::Backlog } else { first.get_priority() })
    }
}

/// One channel's part of a job, before and after it runs.
pub(super) struct Turn<T> {
    key: ChannelKey,
    decoder: Option<Box<PostDecoder>>,
    inputs: Vec<T>,
}

pub(super) struct DecodingResult {
    priority: Priority,
    turns: Vec<Turn<DecodedInput>>,
}

#[derive(Default)]
pub(super) struct DecodingQueue {
    /// By priority: the channels that wait for a turn, and the number of jobs in flight. A channel whose priority has
    /// changed is also in its former queue.
    waiting: [VecDeque<ChannelKey>; 2],
    job_counts: [usize; 2],
    /// The memory of all inboxes.
    byte_count: usize,
    /// The chunks that were decoded on the event loop since the last flush.
    inline_count: usize,
}

impl DecodingQueue {
    pub fn discard_inbox(&mut self, inbox: Option<Box<Inbox>>) {
        self.byte_count -= inbox.map_or(0, |inbox| inbox.byte_count);
    }
}

impl Input {
    fn get_data_size(&self) -> usize {
        match self {
            Self::Chunk { data, .. } | Self::Broadcast(data) => size_of::<Self>() + data.len(),
            Self::Synced(_) => size_of::<Self>(),
        }
    }

    fn get_size(&self) -> usize {
        match self {
            Self::Chunk { dictionary: Some(dictionary), .. } => self.get_data_size() + dictionary.get_memory_bytes(),
            _ => self.get_data_size(),
        }
    }

    fn get_priority(&self) -> Priority {
        if self.get_data_size() <= MAX_LIVE_CHUNK_BYTES { Priority::Live } else { Priority::Backlog }
    }
}

impl Turn<Input> {
    /// Decodes the inputs up to the first invalid one. Consecutive chunks merge, up to the size of a full one.
    fn decode_inputs(self) -> Turn<DecodedInput> {
        let Self { key, mut decoder, inputs } = self;
        let (mut outputs, mut is_stream_open) = (Vec::new(), decoder.is_some());
        for input in inputs {
            let result = match input {
                Input::Chunk { dictionary, data, is_last, window_bytes } => {
                    let decoder = decoder.get_or_insert_default();
                    if !std::mem::replace(&mut is_stream_open, !is_last) {
                        decoder.reset();
                    }
                    dictionary.into_iter().for_each(|dictionary| decoder.add_dictionary(*dictionary));
                    let output = get_open_output(&mut outputs, data.len());
                    (output.is_last, output.window_bytes) = (is_last, output.window_bytes + window_bytes);
                    decoder.decode_into(&data, &mut output.posts)
                }
                Input::Broadcast(data) => decode_posts(data).map(|posts| {
                    outputs.push(DecodedInput::Posts(DecodedPosts { posts, is_last: true, window_bytes: 0 }));
                }),
                Input::Synced(status) => {
                    outputs.push(DecodedInput::Synced(status));
                    Ok(())
                }
            };
            if let Err(error) = result {
                outputs.pop_if(|output| matches!(output, DecodedInput::Posts(_)));
                outputs.push(DecodedInput::Invalid(error));
                break;
            }
        }
        Turn { key, decoder: decoder.filter(|_| is_stream_open), inputs: outputs }
    }
}

/// Returns the output that a chunk of `byte_count` bytes is decoded into.
fn get_open_output(outputs: &mut Vec<DecodedInput>, byte_count: usize) -> &mut DecodedPosts {
    let has_room = |output: &DecodedPosts| output.window_bytes as usize + byte_count <= STREAM_CHUNK_BYTES;
    if !matches!(outputs.last(), Some(DecodedInput::Posts(output)) if has_room(output)) {
        outputs.push(DecodedInput::Posts(DecodedPosts { posts: Vec::new(), is_last: true, window_bytes: 0 }));
    }
    let Some(DecodedInput::Posts(output)) = outputs.last_mut() else { unreachable!() };
    output
}

impl Engine {
    pub(super) fn receive_input(
        &mut self,
        io: &mut dyn Io,
        key: ChannelKey,
        input: Input,
        admission: &mut Admission,
    ) -> Result<(), ChannelError> {
        let Some(channel) = self.channels.get_mut(&key) else { return Ok(()) };
        let (queue, inbound, priority) = (&mut self.decoding, &mut channel.inbound, input.get_priority());
        if inbound.inbox.is_none() {
            if let Input::Synced(status) = input {
                return self.queue_synced(io, key, status);
            }
            if priority == Priority::Live
                && queue.inline_count < MAX_INLINE_CHUNKS
                && queue.waiting[priority as usize].is_empty()
                && self.store.needs_posts(priority)
            {
                queue.inline_count += 1;
                let turn = Turn { key, decoder: inbound.decoder.take(), inputs: vec![input] };
                return self.apply_turn(io, turn.decode_inputs(), admission);
            }
        }
        let inbox = inbound.inbox.get_or_insert_default();
        // Live posts have headroom of their own, so that backlogs cannot lock them out.
        let has_headroom = priority == Priority::Live && inbox.byte_count <= MAX_LIVE_INBOX_BYTES;
        if queue.byte_count >= MAX_INBOX_BYTES * if has_headroom { 2 } else { 1 } {
            return Err(ChannelError::InboxLimit(queue.byte_count));
        }
        let previous_priority = inbox.get_priority();
        queue.byte_count += input.get_size();
        inbox.byte_count += input.get_size();
        inbox.inputs.push_back(input);
        if let Some(priority) = inbox.get_priority().filter(|&new| !inbox.has_job && Some(new) != previous_priority) {
            queue.waiting[priority as usize].push_back(key);
        }
        Ok(())
    }

    /// Runs once for each flush, so that an overloaded node reads faster than it decodes, and its inboxes fill.
    pub(super) fn start_decoding(&mut self, io: &mut dyn Io) {
        self.decoding.inline_count = 0;
        self.start_decoding_jobs(io, Priority::Live);
        self.start_decoding_jobs(io, Priority::Backlog);
    }

    fn start_decoding_jobs(&mut self, io: &mut dyn Io, priority: Priority) {
        while self.decoding.job_counts[priority as usize] < MAX_DECODING_JOBS && self.store.needs_posts(priority) {
            let turns = self.take_turns(priority);
            if turns.is_empty() {
                break;
            }
            self.decoding.job_counts[priority as usize] += 1;
            let decode_turns = move || turns.into_iter().map(Turn::decode_inputs).collect();
            io.spawn_job(Job::from_function(move || DecodingResult { priority, turns: decode_turns() }));
        }
    }

    fn take_turns(&mut self, priority: Priority) -> Vec<Turn<Input>> {
        let (mut turns, mut byte_count) = (Vec::new(), 0);
        while turns.len() < MAX_DECODING_JOB_CHANNELS
            && byte_count < MAX_DECODING_JOB_BYTES
            && let Some(key) = self.decoding.waiting[priority as usize].pop_front()
        {
            let Some(inbound) = self.channels.get_mut(&key).map(|channel| &mut channel.inbound) else { continue };
            let Some(inbox) = inbound.inbox.as_mut().filter(|inbox| !inbox.has_job) else { continue };
            let mut inputs = Vec::with_capacity(inbox.inputs.len());
            while let Some(input) = inbox.inputs.pop_front_if(|_| byte_count < MAX_DECODING_JOB_BYTES) {
                byte_count += input.get_size();
                inbox.byte_count -= input.get_size();
                inputs.push(input);
            }
            inbox.has_job = true;
            turns.push(Turn { key, decoder: inbound.decoder.take(), inputs });
        }
        self.decoding.byte_count -= byte_count;
        turns
    }

    pub(super) fn finish_decoding(&mut self, io: &mut dyn Io, result: DecodingResult, admission: &mut Admission) {
        self.decoding.job_counts[result.priority as usize] -= 1;
        for turn in result.turns {
            self.run_or_abort(io, turn.key, |engine, io| engine.apply_turn(io, turn, admission));
        }
        // The jobs of one stream run in sequence, so the next one should not wait for the flush.
        self.start_decoding_jobs(io, Priority::Backlog);
    }

    fn apply_turn(
        &mut self,
        io: &mut dyn Io,
        Turn { key, decoder, inputs }: Turn<DecodedInput>,
        admission: &mut Admission,
    ) -> Result<(), ChannelError> {
        let Some(inbound) = self.channels.get_mut(&key).map(|channel| &mut channel.inbound) else { return Ok(()) };
        inbound.decoder = decoder;
        inbound.inbox.take_if(|inbox| inbox.inputs.is_empty());
        if let Some(inbox) = &mut inbound.inbox {
            inbox.has_job = false;
            inbox
                .get_priority()
                .into_iter()
                .for_each(|priority| self.decoding.waiting[priority as usize].push_back(key));
        }
        inputs.into_iter().try_for_each(|input| match input {
            DecodedInput::Posts(posts) => self.submit_posts(io, key, posts, admission),
            DecodedInput::Synced(status) => self.queue_synced(io, key, status),
            DecodedInput::Invalid(error) => Err(error.into()),
        })
    }
}
