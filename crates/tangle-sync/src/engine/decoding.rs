//! Decoding received chunks: at once while they are small and few, and otherwise in jobs.
//!
//! A chunk waits undecoded in its channel's inbox until verification has room. That keeps hashing off the event loop,
//! and under load lets the frames of a channel share one admission, one submission and one record.

use std::collections::VecDeque;

use bytes::Bytes;
use tangle_core::{DecodeError, Dictionary, Post, PostDecoder, UnsupportedPost};
use tangle_store::{Job, Priority, Store};

use super::ChannelError;
use super::channel::{ChannelKey, Result};
use super::table::ChannelTable;
use crate::limits::{
    MAX_DECODING_JOB_BYTES, MAX_DECODING_JOB_CHANNELS, MAX_DECODING_JOBS, MAX_INBOX_BYTES, MAX_INLINE_CHUNKS,
    STREAM_CHUNK_BYTES,
};
use crate::message::SyncStatus;

#[derive(Clone, Copy, Default)]
pub(super) struct InputSize {
    pub total_bytes: u32,
    /// The part that counts against the window.
    pub window_bytes: u32,
}

impl std::ops::AddAssign for InputSize {
    fn add_assign(&mut self, other: Self) {
        self.total_bytes += other.total_bytes;
        self.window_bytes += other.window_bytes;
    }
}

/// The post stream that a chunk belongs to.
pub(super) enum Stream {
    Channel { dictionary: Option<Box<Dictionary>>, is_last: bool },
    SelfContained,
}

/// A message whose effect must follow that of the channel's earlier chunks.
pub(super) enum Input {
    Posts { data: Bytes, size: InputSize, priority: Priority, stream: Stream },
    Synced(SyncStatus),
}

impl Input {
    fn get_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Posts { data, stream: Stream::Channel { dictionary: Some(dictionary), .. }, .. } => {
                    data.len() + dictionary.get_memory_bytes()
                }
                Self::Posts { data, .. } => data.len(),
                Self::Synced(_) => 0,
            }
    }
}

pub(super) struct DecodedPosts {
    pub posts: Vec<Post>,
    pub is_last: bool,
    pub size: InputSize,
    pub priority: Priority,
}

pub(super) enum DecodedInput {
    Posts(DecodedPosts),
    Synced(SyncStatus),
    Skipped(UnsupportedPost),
    Invalid(DecodeError),
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum InboxState {
    #[default]
    Empty,
    Waiting(Priority),
    /// A job has the decoder. Later inputs wait, and continue with this priority.
    Decoding(Priority),
}

/// The undecoded inputs of a channel.
#[derive(Default)]
pub(super) struct Inbox {
    state: InboxState,
    /// `None` between streams.
    decoder: Option<Box<PostDecoder>>,
    inputs: VecDeque<Input>,
}

/// One channel's part of a job, before and after it runs.
pub(super) struct Turn<T> {
    pub key: ChannelKey,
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
    /// The memory of all inboxes and parked messages.
    byte_count: usize,
    /// The chunks that were decoded on the event loop since the last flush.
    inline_count: usize,
    pub live_rates: crate::live_rates::LiveRates,
}

impl DecodingQueue {
    /// Adds `input` to the inbox of channel `key`, or decodes it at once and returns the result.
    pub fn push_input(
        &mut self,
        store: &Store,
        key: ChannelKey,
        inbox: &mut Inbox,
        input: Input,
    ) -> Result<Vec<DecodedInput>> {
        let priority = match input {
            Input::Synced(status) if inbox.state == InboxState::Empty => return Ok(vec![DecodedInput::Synced(status)]),
            Input::Synced(_) => Priority::Live,
            Input::Posts { priority, .. } => priority,
        };
        if (inbox.state, priority) == (InboxState::Empty, Priority::Live)
            && self.inline_count < MAX_INLINE_CHUNKS
            && self.waiting[priority as usize].is_empty()
            && store.needs_posts(priority)
        {
            self.inline_count += 1;
            let turn = Turn { key, decoder: inbox.decoder.take(), inputs: vec![input] }.decode_inputs();
            return Ok(self.finish_turn(inbox, turn));
        }
        // An inbox has the lowest priority of its inputs.
        let priority = match inbox.state {
            InboxState::Waiting(Priority::Bulk) | InboxState::Decoding(Priority::Bulk) => Priority::Bulk,
            _ => priority,
        };
        self.reserve_bytes(input.get_memory_bytes(), priority)?;
        inbox.inputs.push_back(input);
        match inbox.state {
            InboxState::Decoding(_) => inbox.state = InboxState::Decoding(priority),
            InboxState::Waiting(previous) if previous == priority => {}
            InboxState::Empty | InboxState::Waiting(_) => self.enqueue_inbox(key, inbox, priority),
        }
        Ok(Vec::new())
    }

    pub fn reserve_message(&mut self, body: &Bytes) -> Result {
        self.reserve_bytes(size_of::<Bytes>() + body.len(), Priority::Bulk)
    }

    pub fn release_message(&mut self, body: &Bytes) {
        self.byte_count -= size_of::<Bytes>() + body.len();
    }

    pub fn discard_inbox(&mut self, inbox: Inbox) {
        self.byte_count -= inbox.inputs.iter().map(Input::get_memory_bytes).sum::<usize>();
    }

    pub fn reset_inline_count(&mut self) {
        self.inline_count = 0;
    }

    /// Returns a job for the channels that wait at `priority`, unless enough are in flight.
    pub fn create_job(&mut self, priority: Priority, channels: &mut ChannelTable) -> Option<Job> {
        let (mut turns, mut byte_count) = (Vec::new(), 0);
        while self.job_counts[priority as usize] < MAX_DECODING_JOBS
            && turns.len() < MAX_DECODING_JOB_CHANNELS
            && byte_count < MAX_DECODING_JOB_BYTES
            && let Some(key) = self.waiting[priority as usize].pop_front()
        {
            let inbox = channels.expand(key).map(|channel| channel.inbox_mut());
            let Some(inbox) = inbox.filter(|inbox| inbox.state == InboxState::Waiting(priority)) else { continue };
            let mut inputs = Vec::with_capacity(inbox.inputs.len());
            while let Some(input) = inbox.inputs.pop_front_if(|_| byte_count < MAX_DECODING_JOB_BYTES) {
                byte_count += input.get_memory_bytes();
                inputs.push(input);
            }
            inbox.state = InboxState::Decoding(if inbox.inputs.is_empty() { Priority::Live } else { priority });
            turns.push(Turn { key, decoder: inbox.decoder.take(), inputs });
        }
        if turns.is_empty() {
            return None;
        }
        self.byte_count -= byte_count;
        self.job_counts[priority as usize] += 1;
        let decode = move || DecodingResult { priority, turns: turns.into_iter().map(Turn::decode_inputs).collect() };
        Some(Job::from_function(priority, decode))
    }

    pub fn finish_job(&mut self, result: DecodingResult) -> Vec<Turn<DecodedInput>> {
        self.job_counts[result.priority as usize] -= 1;
        result.turns
    }

    /// Gives the decoder back to `inbox`, and returns the decoded inputs.
    pub fn finish_turn(&mut self, inbox: &mut Inbox, turn: Turn<DecodedInput>) -> Vec<DecodedInput> {
        match inbox.state {
            InboxState::Decoding(priority) if !inbox.inputs.is_empty() => self.enqueue_inbox(turn.key, inbox, priority),
            _ => *inbox = Inbox::default(),
        }
        inbox.decoder = turn.decoder;
        turn.inputs
    }

    fn enqueue_inbox(&mut self, key: ChannelKey, inbox: &mut Inbox, priority: Priority) {
        inbox.state = InboxState::Waiting(priority);
        self.waiting[priority as usize].push_back(key);
    }

    /// Live posts have headroom of their own, so that backlogs cannot lock them out.
    fn reserve_bytes(&mut self, byte_count: usize, priority: Priority) -> Result {
        if self.byte_count >= MAX_INBOX_BYTES * if priority == Priority::Live { 2 } else { 1 } {
            return Err(ChannelError::InboxLimit(self.byte_count));
        }
        self.byte_count += byte_count;
        Ok(())
    }
}

impl Turn<Input> {
    /// Decodes the inputs up to the first invalid one. Consecutive chunks merge, up to the size of a full one.
    fn decode_inputs(self) -> Turn<DecodedInput> {
        let Self { key, mut decoder, inputs } = self;
        let (mut outputs, mut is_stream_open, mut broadcast_decoder) =
            (Vec::new(), decoder.is_some(), PostDecoder::new());
        for input in inputs {
            let (data, size, priority, stream) = match input {
                Input::Posts { data, size, priority, stream } => (data, size, priority, stream),
                Input::Synced(status) => {
                    outputs.push(DecodedInput::Synced(status));
                    continue;
                }
            };
            let (decoder, is_last): (&mut PostDecoder, _) = match stream {
                Stream::Channel { dictionary, is_last } => {
                    let decoder = decoder.get_or_insert_default();
                    if !std::mem::replace(&mut is_stream_open, !is_last) {
                        decoder.reset();
                    }
                    dictionary.into_iter().for_each(|dictionary| decoder.add_dictionary(*dictionary));
                    (decoder, is_last)
                }
                Stream::SelfContained => {
                    broadcast_decoder.reset();
                    (&mut broadcast_decoder, true)
                }
            };
            let mut output = take_open_output(&mut outputs, size, priority);
            output.is_last = is_last;
            if let Err(error) = decoder.decode_into(&data, &mut output.posts) {
                outputs.push(DecodedInput::Invalid(error));
                break;
            }
            outputs.extend(decoder.take_skipped_post().map(DecodedInput::Skipped));
            outputs.push(DecodedInput::Posts(output));
        }
        Turn { key, decoder: decoder.filter(|_| is_stream_open), inputs: outputs }
    }
}

/// Returns the output that a chunk is decoded into, with that chunk's `size` and `priority` included.
fn take_open_output(outputs: &mut Vec<DecodedInput>, size: InputSize, priority: Priority) -> DecodedPosts {
    let has_room = |output: &DecodedPosts| (output.size.total_bytes + size.total_bytes) as usize <= STREAM_CHUNK_BYTES;
    match outputs.pop_if(|output| matches!(output, DecodedInput::Posts(output) if has_room(output))) {
        Some(DecodedInput::Posts(mut output)) => {
            output.size += size;
            if priority == Priority::Bulk { DecodedPosts { priority, ..output } } else { output }
        }
        _ => DecodedPosts { posts: Vec::new(), is_last: true, size, priority },
    }
}
