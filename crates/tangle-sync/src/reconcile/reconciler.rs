//! The state machine of one end.

use super::chains::{Chain, Granularity, NameHasher, list_chains};
use super::difference::{Decoding, Difference, decode_sketch, group_into_ranges, merge_indexes, resolve_request};
use super::estimator::{COUNTER_COUNT, build_estimator, estimate_difference};
use super::forks::{RecentChain, find_forks, list_recent_chains};
use super::message::{
    Hint, Message, Offer, Reassembler, decode_message, encode_message, get_message_limit, split_message,
};
use super::sketch::{Capacity, Sketch, TagList, get_table_capacity};
use super::tail::{HINT_TAIL_LENGTH, TAIL_LENGTH, Tail, has_many_chains};
use super::{LogPrefix, OpenerSummary, ReconcileError, ScanBudget, Step};
use crate::limits::{MAX_RECONCILE_OFFERS, MAX_SIZED_TABLES};
use crate::message::{ShortDigest, shorten_digest};
use crate::node::Salt;

/// The number of differing chains, and their largest difference in length, for a table sized without an estimate.
const PROBE_DIFFERENCE: u64 = 7;
const PROBE_MAX_WEIGHT: u32 = 2047;
/// In a table for fewer chains, two of them share all four cells too often, which costs a round trip.
const MIN_SIZED_DIFFERENCE: u64 = 48;

/// Returns the `hint` of an `Open` for a recently active tangle, of at most about 175 bytes.
pub fn create_hint(set: LogPrefix, salt: &Salt) -> Vec<u8> {
    if has_many_chains(set) {
        return encode_message(&Hint::Tail(Tail::build(set, HINT_TAIL_LENGTH, salt)));
    }
    let chains = list_chains(set, Granularity::Keys, &NameHasher::new(salt));
    encode_message(&Hint::Sketch(build_probe(&chains, Granularity::Keys, 0)))
}

/// Builds a sketch while nothing is known about the peer's chains, except that they are likely to be about as many.
fn build_probe(chains: &[Chain], granularity: Granularity, extra_table_bytes: usize) -> Sketch {
    let capacity = Capacity {
        difference: Some(PROBE_DIFFERENCE),
        peer_chain_count: (chains.len() as u32).max(1024),
        max_weight: PROBE_MAX_WEIGHT,
        needs_full_tags: granularity == Granularity::Posts,
    };
    Sketch::build(chains, capacity, extra_table_bytes as u64)
}

/// One end of a reconciliation.
#[derive(Clone)]
pub struct Reconciler {
    salt: Salt,
    is_opener: bool,
    granularity: Granularity,
    reassembler: Reassembler,
    has_compared_tails: bool,
    /// The offers received at this granularity.
    offer_count: u32,
    /// The tables that this end has sized for an offer at this granularity.
    sized_table_count: u32,
    /// The opener's surplus and digest while it awaits the answer to its `Proposal`.
    proposal: Option<(Vec<u32>, Option<ShortDigest>)>,
}

impl Reconciler {
    /// Starts the acceptor's end. The opener's set may be larger, and `set` may be empty or a prefix of it.
    pub fn start_acceptor(set: LogPrefix, salt: &Salt, opener: &OpenerSummary) -> Result<(Self, Step), ReconcileError> {
        let reconciler = Self::new(salt, false, Granularity::Keys);
        let hint = match opener.hint {
            [] => Hint::Unknown,
            hint if hint.len() > get_message_limit(0) => {
                return Err(ReconcileError::Violation("the hint exceeds 64 KiB"));
            }
            hint => decode_message(hint)?,
        };
        let step = match hint {
            Hint::Sketch(sketch) => {
                let chains = reconciler.list_chains(set);
                let result = match decode_sketch(set, &chains, &sketch, Some(opener.count))? {
                    Decoding::Decoded(difference) => reconciler.send_result(set, difference, Some(opener.digest)),
                    _ => None,
                };
                result.unwrap_or_else(|| reconciler.send_probe(set, &chains))
            }
            Hint::Tail(tail) => reconciler.handle_tail(set, &tail)?,
            Hint::Position(_) | Hint::Unknown if !has_many_chains(set) => {
                reconciler.send_probe(set, &reconciler.list_chains(set))
            }
            Hint::Position(_) | Hint::Unknown if set.count > opener.count => send_message(&Message::TailRequest),
            Hint::Position(_) | Hint::Unknown => reconciler.send_tail(set),
        };
        Ok((reconciler, step))
    }

    /// Starts the opener's end, when the acceptor's first message has arrived.
    pub fn start_opener(salt: &Salt) -> Self {
        Self::new(salt, true, Granularity::Keys)
    }

    fn new(salt: &Salt, is_opener: bool, granularity: Granularity) -> Self {
        Self {
            salt: *salt,
            is_opener,
            granularity,
            reassembler: Reassembler::default(),
            has_compared_tails: false,
            offer_count: 0,
            sized_table_count: 0,
            proposal: None,
        }
    }

    pub fn handle_message(
        &mut self,
        set: LogPrefix,
        message: &[u8],
        budget: &mut ScanBudget,
    ) -> Result<Step, ReconcileError> {
        let step = match self.reassembler.add_fragment(message, set.count)? {
            None => Some(Step::default()),
            Some(Message::Offer(offer)) => self.handle_offer(set, &offer, budget)?,
            Some(Message::Result { requested, intersection_digest }) => {
                self.handle_result(set, &requested, intersection_digest)?
            }
            Some(Message::Proposal { requested, intersection_digest, recent }) => {
                self.handle_proposal(set, &requested, intersection_digest, &recent)?
            }
            Some(Message::TailRequest | Message::Tail(_)) if std::mem::replace(&mut self.has_compared_tails, true) => {
                return Err(ReconcileError::Violation("the peer compares tails a second time"));
            }
            Some(Message::TailRequest) => Some(self.send_tail(set)),
            Some(Message::Tail(tail)) => Some(self.handle_tail(set, &tail)?),
            Some(Message::TailResult(result)) => {
                Some(Step { difference: Some(result.list_missing_ranges(set)), ..Step::default() })
            }
        };
        step.map_or_else(|| self.restart_by_post(set, budget), Ok)
    }

    fn send_tail(&self, set: LogPrefix) -> Step {
        send_message(&Message::Tail(Tail::build(set, TAIL_LENGTH, &self.salt)))
    }

    fn handle_tail(&self, set: LogPrefix, tail: &Tail) -> Result<Step, ReconcileError> {
        Ok(match tail.compare(set, &self.salt)? {
            Some((result, surplus)) => Step { difference: Some(surplus), ..send_message(&Message::TailResult(result)) },
            None => self.send_probe(set, &self.list_chains(set)),
        })
    }

    /// Like the other handlers, returns `None` if the chains cannot explain the difference.
    fn handle_offer(
        &mut self,
        set: LogPrefix,
        offer: &Offer,
        budget: &mut ScanBudget,
    ) -> Result<Option<Step>, ReconcileError> {
        if offer.granularity > self.granularity {
            self.switch_to_posts(set, budget)?;
        }
        self.offer_count += 1;
        if offer.granularity != self.granularity || self.offer_count > MAX_RECONCILE_OFFERS {
            return Err(ReconcileError::Violation("the peer sent too many offers"));
        }
        if !matches!(offer.estimator.len(), 0 | COUNTER_COUNT) {
            return Err(ReconcileError::Violation("an estimator must have 256 counters"));
        }
        let is_behind = self.offer_count == 1 && self.granularity == Granularity::Keys && offer.count < set.count;
        // A digest costs a sort of the heads, which only pays if it can save a walk over a longer suffix.
        let is_far_behind = is_behind && (set.count - offer.count) as usize > set.graph.get_head_count();
        if is_far_behind && self.get_prefix_digest(LogPrefix { count: offer.count, ..set }) == offer.digest {
            let message = Message::Result { requested: TagList::new(64, vec![]), intersection_digest: offer.digest };
            let suffix = offer.count..set.count;
            return Ok(Some(Step { difference: Some(vec![suffix]), ..send_message(&message) }));
        }
        let chains = self.list_chains(set);
        let mut difference = match decode_sketch(set, &chains, &offer.sketch, is_behind.then_some(offer.count))? {
            Decoding::Decoded(difference) => difference,
            Decoding::Overloaded(cell_count) => {
                return Ok(Some(self.send_sized_offer(set, &chains, offer, cell_count)));
            }
            Decoding::Inconsistent => return Ok(None),
        };
        if !self.is_opener || self.granularity == Granularity::Posts {
            difference.add_forks(find_forks(set.graph, &chains, &NameHasher::new(&self.salt), &offer.recent)?);
            return Ok(self.send_result(set, difference, Some(offer.digest)));
        }
        let Difference { surplus, requested } = difference;
        let digest = self.get_intersection_digest(set, &surplus);
        if requested.is_empty() && digest == Some(offer.digest) {
            let step = send_message(&Message::Result { requested, intersection_digest: offer.digest });
            return Ok(Some(Step { difference: Some(group_into_ranges(&surplus)), ..step }));
        }
        self.proposal = Some((surplus, digest));
        let recent = self.list_recent_chains(set, &chains);
        Ok(Some(send_message(&Message::Proposal { requested, intersection_digest: digest, recent })))
    }

    /// Reports a difference. If it requests nothing, this end checks that the intersection has `expected_digest`.
    /// Otherwise only the peer can check it, and a fork could make it wrong.
    fn send_result(
        &self,
        set: LogPrefix,
        difference: Difference,
        expected_digest: Option<ShortDigest>,
    ) -> Option<Step> {
        let Difference { surplus, requested } = difference;
        let digest = self.get_intersection_digest(set, &surplus);
        let intersection_digest = digest.filter(|_| !requested.is_empty() || digest == expected_digest)?;
        let is_tentative = self.granularity == Granularity::Keys && !requested.is_empty();
        let step = send_message(&Message::Result { requested, intersection_digest });
        Some(Step { difference: Some(group_into_ranges(&surplus)), is_tentative, ..step })
    }

    fn handle_proposal(
        &self,
        set: LogPrefix,
        requested: &TagList,
        intersection_digest: Option<ShortDigest>,
        recent: &[RecentChain],
    ) -> Result<Option<Step>, ReconcileError> {
        if self.is_opener || self.granularity == Granularity::Posts {
            return Err(ReconcileError::Violation("only an opener that compares keys may send a proposal"));
        }
        let chains = self.list_chains(set);
        let Some(surplus) = resolve_request(set, &chains, requested)? else { return Ok(None) };
        let mut difference = Difference { surplus, requested: TagList::new(requested.tag_bits, Vec::new()) };
        difference.add_forks(find_forks(set.graph, &chains, &NameHasher::new(&self.salt), recent)?);
        Ok(self.send_result(set, difference, intersection_digest))
    }

    fn handle_result(
        &mut self,
        set: LogPrefix,
        requested: &TagList,
        intersection_digest: ShortDigest,
    ) -> Result<Option<Step>, ReconcileError> {
        let chains = if requested.is_empty() { Vec::new() } else { self.list_chains(set) };
        let Some(mut surplus) = resolve_request(set, &chains, requested)? else { return Ok(None) };
        let (proposed_surplus, proposed_digest) = self.proposal.take().unwrap_or_default();
        merge_indexes(&mut surplus, proposed_surplus);
        let known_digest = proposed_digest.filter(|_| requested.is_empty());
        let digest = known_digest.or_else(|| self.get_intersection_digest(set, &surplus));
        let step = Step { difference: Some(group_into_ranges(&surplus)), ..Step::default() };
        Ok((digest == Some(intersection_digest)).then_some(step))
    }

    fn list_chains(&self, set: LogPrefix) -> Vec<Chain> {
        list_chains(set, self.granularity, &NameHasher::new(&self.salt))
    }

    fn list_recent_chains(&self, set: LogPrefix, chains: &[Chain]) -> Vec<RecentChain> {
        match self.is_opener && self.granularity == Granularity::Keys {
            true => list_recent_chains(set.graph, chains, &NameHasher::new(&self.salt)),
            false => Vec::new(),
        }
    }

    fn restart_by_post(&mut self, set: LogPrefix, budget: &mut ScanBudget) -> Result<Step, ReconcileError> {
        if self.granularity == Granularity::Posts {
            return Err(ReconcileError::Violation("the peer's post IDs do not match its digest"));
        }
        tracing::debug!(tangle = %set.graph.tangle(), "chain lengths do not explain the difference; comparing post IDs");
        self.switch_to_posts(set, budget)?;
        Ok(self.send_probe(set, &self.list_chains(set)))
    }

    fn switch_to_posts(&mut self, set: LogPrefix, budget: &mut ScanBudget) -> Result<(), ReconcileError> {
        budget.charge_scan(set.count)?;
        *self = Self::new(&self.salt, self.is_opener, Granularity::Posts);
        Ok(())
    }

    /// Offers a small sketch, with the estimator that the peer needs if that does not decode.
    fn send_probe(&self, set: LogPrefix, chains: &[Chain]) -> Step {
        let sketch = build_probe(chains, self.granularity, COUNTER_COUNT);
        let estimator = if matches!(sketch, Sketch::Table { .. }) { build_estimator(chains).into() } else { vec![] };
        send_message(&Message::Offer(self.build_offer(set, chains, sketch, estimator)))
    }

    /// Answers an offer whose table of `cell_count` cells was too small.
    fn send_sized_offer(&mut self, set: LogPrefix, chains: &[Chain], offer: &Offer, cell_count: usize) -> Step {
        let estimate = estimate_difference(chains, &offer.estimator)
            .max((chains.len() as u64).abs_diff(offer.chain_count.into()))
            .max(2 * get_table_capacity(cell_count))
            .max(MIN_SIZED_DIFFERENCE);
        self.sized_table_count += 1;
        let capacity = Capacity {
            difference: (self.sized_table_count <= MAX_SIZED_TABLES).then_some(estimate),
            peer_chain_count: offer.chain_count,
            max_weight: get_max_length(chains).max(offer.max_chain_length),
            needs_full_tags: self.granularity == Granularity::Posts,
        };
        let sized_offer = self.build_offer(set, chains, Sketch::build(chains, capacity, 0), Vec::new());
        let message = encode_message(&Message::Offer(sized_offer));
        if message.len() > get_message_limit(offer.count) {
            return self.send_probe(set, chains);
        }
        Step { messages: split_message(&message), ..Step::default() }
    }

    fn build_offer(&self, set: LogPrefix, chains: &[Chain], sketch: Sketch, estimator: Vec<u8>) -> Offer {
        Offer {
            granularity: self.granularity,
            count: set.count,
            digest: self.get_prefix_digest(set),
            chain_count: chains.len() as u32,
            max_chain_length: get_max_length(chains),
            sketch,
            estimator,
            recent: self.list_recent_chains(set, chains),
        }
    }

    fn get_prefix_digest(&self, prefix: LogPrefix) -> ShortDigest {
        shorten_digest(&prefix.graph.get_checkpoint(prefix.count).digest, &self.salt)
    }

    /// Returns `None` if `set` without `surplus` is not causally closed, and so cannot be the intersection.
    fn get_intersection_digest(&self, set: LogPrefix, surplus: &[u32]) -> Option<ShortDigest> {
        Some(shorten_digest(&set.graph.get_checkpoint_without(set.count, surplus)?.digest, &self.salt))
    }
}

fn get_max_length(chains: &[Chain]) -> u32 {
    chains.iter().map(|chain| chain.length).max().unwrap_or(0)
}

fn send_message(message: &Message) -> Step {
    Step { messages: split_message(&encode_message(message)), ..Step::default() }
}
