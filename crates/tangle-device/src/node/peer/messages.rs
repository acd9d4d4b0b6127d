//! The messages between two devices, and the dispatch of a connection's frames.

use serde::{Deserialize, Serialize};
use tangle_core::{IdPrefix, TangleId};
use tangle_sync::{
    ChannelId, ChannelMessage, ConnectionId, ControlMessage, Frame, FrameError, Io, Refusal, RefusalCode, Violation,
    send_control_message,
};

use super::admission::create_admission;
use super::{Mode, PeerEvent, Peers, Scope, Token, create_refusal, live, reports, selection, topology};
use crate::limits::MAX_PEER_QUEUE_BYTES;
use crate::node::values::encode_record;

/// The content of a [`ControlMessage::Peer`].
#[derive(Serialize, Deserialize)]
pub(super) enum PeerMessage {
    /// Starts a direct sync with the secret from the receiver's peer ticket.
    Token(Token),
    /// The sender's tangles, for a live connection. Sent again when they change. Empty if the sender is dormant.
    Tags(Vec<live::Tag>),
    /// Those of the sender's tags that it needs on this connection. Sent again when they change.
    Selection(Vec<(live::Tag, selection::Purpose)>),
    /// Concerns the tangle of an open channel.
    Report {
        channel_number: u64,
        report: reports::Report,
    },
    /// News of the tree that the channel is an edge of.
    Advertisements {
        channel_number: u64,
        advertisements: Vec<topology::Advertisement>,
    },
    /// The sender's new heads in a tangle for which the connection stands by.
    Heads {
        tag: live::Tag,
        heads: Vec<IdPrefix>,
    },
    /// In a direct sync, asks once for the receiver's feeds in which the sender's identity has a role.
    FeedRequest,
    Feeds(Vec<TangleId>),
    /// Like `Report`, for the reports about files. Earlier releases skip it, and would take such a `Report` as malformed.
    FileReport {
        channel_number: u64,
        report: reports::Report,
    },
    /// Whether the sender cannot commit, and so passes no new posts on.
    Stalled(bool),
    /// Read markers and muting, between two devices of one person.
    ReadState(Vec<crate::node::read_state::FeedEntry>),
    /// Like `FileReport`, for the report of a backlog.
    BacklogReport {
        channel_number: u64,
        report: reports::Report,
    },
    /// A message of a later release, which the receiver skips.
    #[serde(other)]
    Unknown,
}

impl Peers {
    pub(super) fn dispatch_frame(
        &mut self,
        scope: &mut Scope,
        connection: ConnectionId,
        frame: Result<Frame, FrameError>,
    ) {
        let Some(peer) = self.connections.get(&connection) else { return };
        let result = match frame {
            // Posts wait for room in the queue, but answers do not.
            _ if scope.io.get_queued_bytes(connection) > MAX_PEER_QUEUE_BYTES => {
                return self.close(scope, connection, "the peer sends requests and does not read the answers");
            }
            Ok(Frame::Control(ControlMessage::Refused(refusal))) => {
                return self.close(scope, connection, &format!("the peer refused: {}", refusal.reason));
            }
            Ok(Frame::Control(message)) => self.handle_message(scope, connection, message),
            Ok(Frame::Channel { channel, body }) if peer.authentication.is_some() => {
                match ChannelMessage::decode(&body) {
                    Ok(ChannelMessage::Open(open)) => self.accept_channel(scope, channel, &open),
                    _ => scope.context.engine.handle_message(
                        scope.io,
                        channel,
                        &body,
                        &mut create_admission(scope.context.identity.id),
                    ),
                }
                Ok(())
            }
            Ok(Frame::Unknown) => Ok(()),
            Ok(_) => refuse_violation(Violation::UnexpectedMessage),
            Err(_) => refuse_violation(Violation::MalformedMessage),
        };
        if let Err(refusal) = result {
            self.refuse(scope, connection, refusal);
        }
    }

    fn handle_message(
        &mut self,
        scope: &mut Scope,
        connection: ConnectionId,
        message: ControlMessage,
    ) -> Result<(), Refusal> {
        let Some(peer) = self.connections.get_mut(&connection) else { return Ok(()) };
        match message {
            ControlMessage::Peer(bytes) => match (postcard::from_bytes(&bytes), &mut peer.mode) {
                (Ok(PeerMessage::Token(token)), Mode::Undecided) => {
                    // Hashes compare in constant time.
                    if blake3::hash(&token) != blake3::hash(&self.token) {
                        return Err(create_refusal(RefusalCode::InvalidTicket, "the peer ticket is not this device's"));
                    }
                    peer.mode = Mode::DirectAcceptor { has_named_feeds: false };
                    self.admit(scope, connection);
                }
                (Ok(PeerMessage::Tags(tags)), Mode::Undecided | Mode::Live(_)) => {
                    self.handle_tags(scope, connection, tags)
                }
                (Ok(PeerMessage::Selection(tags)), Mode::Live(live)) if peer.authentication.is_some() => {
                    live.remote_selection = tags.into_iter().collect();
                    self.refresh_live_peer(scope, connection);
                }
                (Ok(PeerMessage::Heads { tag, heads }), Mode::Live(live)) => {
                    live.standby.handle_heads(scope.now, scope.context.get_store_mut(), &tag, heads)
                }
                (Ok(PeerMessage::Advertisements { channel_number: number, advertisements }), Mode::Live(_)) => {
                    let channel = ChannelId { connection, is_opener: peer.is_outbound, number };
                    self.handle_advertisements(scope, channel, advertisements);
                }
                (
                    Ok(
                        PeerMessage::Report { channel_number: number, report }
                        | PeerMessage::FileReport { channel_number: number, report }
                        | PeerMessage::BacklogReport { channel_number: number, report },
                    ),
                    _,
                ) => {
                    let channel = ChannelId { connection, is_opener: peer.is_outbound, number };
                    self.handle_report(scope, channel, report);
                }
                (Ok(PeerMessage::FeedRequest), Mode::DirectAcceptor { has_named_feeds: has_named_feeds @ false }) => {
                    *has_named_feeds = true;
                    self.answer_feed_request(scope, connection);
                }
                (Ok(PeerMessage::Feeds(feeds)), Mode::DirectOpener(_)) => {
                    self.handle_named_feeds(scope, connection, feeds)
                }
                (Ok(PeerMessage::Stalled(is_stalled)), Mode::Live(_)) => {
                    self.handle_peer_stall(scope, connection, is_stalled)
                }
                (Ok(PeerMessage::ReadState(entries)), _) => {
                    self.events.extend(peer.is_own_device(scope.context).then_some(PeerEvent::ReadState(entries)))
                }
                (Ok(PeerMessage::Unknown), _) => {}
                (Ok(_), _) => return refuse_violation(Violation::UnexpectedMessage),
                (Err(_), _) => return refuse_violation(Violation::MalformedMessage),
            },
            ControlMessage::Hello(hello) if peer.is_admitted && peer.authentication.is_none() => {
                self.authenticate(scope, connection, &hello)?;
            }
            ControlMessage::MailboxPut { mailbox, message } | ControlMessage::MailboxMessage { mailbox, message } => {
                self.events.push_back(PeerEvent::MailboxMessage { connection, mailbox, message });
            }
            _ => return refuse_violation(Violation::UnexpectedMessage),
        }
        Ok(())
    }
}

pub(super) fn send_peer_message(io: &mut dyn Io, connection: ConnectionId, message: &PeerMessage) {
    send_control_message(io, connection, &ControlMessage::Peer(encode_record(message).into()));
}

pub(super) fn refuse_violation(violation: Violation) -> Result<(), Refusal> {
    Err(create_refusal(RefusalCode::ProtocolViolation, violation))
}
