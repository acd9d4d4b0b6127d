//! The server's end of a WebSocket, whose binary messages carry a browser's session.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::IpAddr;

use tangle_sync::DisconnectReason;
use tungstenite::error::CapacityError;
use tungstenite::handshake::machine::TryParse;
use tungstenite::handshake::server::{Request, create_response, write_response};
use tungstenite::protocol::{Role, WebSocketConfig};
use tungstenite::{Error, Message, Result};

use crate::connection::Connection;
use crate::limits::{MAX_WEB_SOCKET_MESSAGE_BYTES, MAX_WEB_SOCKET_REQUEST_BYTES};
use crate::listener::InboundLimiter;
use crate::session::describe_failure;

const READ_BUFFER_BYTES: usize = 4096;

/// Returns the session's part of `input`, which was just read from the socket of `connection`.
pub(crate) fn unwrap_input<'a>(
    connection: &mut Connection,
    input: &'a [u8],
    limiter: &mut InboundLimiter,
) -> Result<Cow<'a, [u8]>, DisconnectReason> {
    // A session's preamble has another first byte than `GET`.
    let is_first_input = connection.bytes_received == input.len() as u64 && connection.quic.is_none();
    if is_first_input && connection.is_inbound && input.starts_with(b"G") {
        connection.web_socket = Some(Box::new(WebSocket::new()));
    }
    let Some(web_socket) = &mut connection.web_socket else { return Ok(input.into()) };
    let decoded = match web_socket.decode_input(input) {
        // The session refuses any other request as a foreign protocol.
        Err(_) if !web_socket.is_upgraded => {
            connection.web_socket = None;
            return Ok(input.into());
        }
        result => result.map_err(describe_failure)?,
    };
    // Only a proxy on this machine is trusted to name its client.
    if let Some(client_ip) = decoded.forwarded_ip.filter(|_| connection.remote_ip.is_loopback()) {
        if !limiter.try_acquire(client_ip) {
            return Err(describe_failure("the client's address is at its connection limit"));
        }
        limiter.release(std::mem::replace(&mut connection.remote_ip, client_ip));
    }
    Ok(decoded.data.into())
}

/// Stands in for the socket, which the event loop reads and writes.
#[derive(Default)]
struct Buffers {
    input: VecDeque<u8>,
    output: Vec<u8>,
}

impl Read for Buffers {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.input.is_empty() { Err(io::ErrorKind::WouldBlock.into()) } else { self.input.read(buffer) }
    }
}

impl Write for Buffers {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        self.output.write(data)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[derive(Default)]
struct DecodedInput {
    data: Vec<u8>,
    /// The client's address according to the nearest proxy. It comes with the input that completes the request.
    forwarded_ip: Option<IpAddr>,
}

pub(crate) struct WebSocket {
    protocol: tungstenite::WebSocket<Buffers>,
    is_upgraded: bool,
}

impl WebSocket {
    fn new() -> Self {
        let config = WebSocketConfig::default()
            .read_buffer_size(READ_BUFFER_BYTES)
            .write_buffer_size(0)
            .max_frame_size(Some(MAX_WEB_SOCKET_MESSAGE_BYTES))
            .max_message_size(Some(MAX_WEB_SOCKET_MESSAGE_BYTES));
        let protocol = tungstenite::WebSocket::from_raw_socket(Buffers::default(), Role::Server, Some(config));
        Self { protocol, is_upgraded: false }
    }

    /// Tells whether the response to the request, a pong or a close frame is waiting for [`Self::encode_output`].
    pub fn has_output(&self) -> bool {
        !self.protocol.get_ref().output.is_empty()
    }

    pub fn is_closed(&self) -> bool {
        !self.protocol.can_read()
    }

    /// Takes bytes from the socket.
    fn decode_input(&mut self, input: &[u8]) -> Result<DecodedInput> {
        self.protocol.get_mut().input.extend(input);
        let mut decoded = DecodedInput::default();
        if !self.is_upgraded {
            let Some(request) = self.accept_request()? else { return Ok(decoded) };
            decoded.forwarded_ip = find_forwarded_ip(&request);
        }
        while !self.is_closed() {
            match self.protocol.read() {
                Ok(Message::Binary(data)) => decoded.data.extend_from_slice(&data),
                Ok(_) => check_size(self.protocol.get_ref().output.len(), MAX_WEB_SOCKET_MESSAGE_BYTES)?,
                Err(Error::Io(error)) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        self.protocol.get_mut().input = VecDeque::new();
        Ok(decoded)
    }

    /// Replaces the session's `output` by the bytes for the socket.
    pub fn encode_output(&mut self, output: &mut Vec<u8>) -> io::Result<()> {
        // A browser sees nothing of an incomplete message, so a long one would look like silence on a narrow link.
        for chunk in output.chunks(READ_BUFFER_BYTES) {
            self.protocol.send(Message::binary(chunk.to_vec())).map_err(io::Error::other)?;
        }
        *output = std::mem::take(&mut self.protocol.get_mut().output);
        Ok(())
    }

    fn accept_request(&mut self) -> Result<Option<Request>> {
        let Buffers { input, output } = self.protocol.get_mut();
        let Some((length, request)) = Request::try_parse(input.make_contiguous())? else {
            return check_size(input.len(), MAX_WEB_SOCKET_REQUEST_BYTES).map(|()| None);
        };
        write_response(output, &create_response(&request)?)?;
        input.drain(..length);
        self.is_upgraded = true;
        Ok(Some(request))
    }
}

fn check_size(size: usize, max_size: usize) -> Result<()> {
    if size > max_size { Err(CapacityError::MessageTooLong { size, max_size }.into()) } else { Ok(()) }
}

/// A proxy appends its client's address to those that the client claimed.
fn find_forwarded_ip(request: &Request) -> Option<IpAddr> {
    let addresses = request.headers().get_all("x-forwarded-for").iter().next_back()?.to_str().ok()?;
    addresses.rsplit(',').next()?.trim().parse().ok().map(|ip: IpAddr| ip.to_canonical())
}

#[cfg(test)]
mod tests {
    use super::*;

    const REQUEST: &str = "GET /tangle/7400 HTTP/1.1\r\nHost: relay\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
        Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\
        X-Forwarded-For: 192.0.2.1, 192.0.2.2\r\n\r\n";

    #[test]
    fn a_request_and_a_message_decode_one_byte_at_a_time() {
        let (mut socket, mut data, mut addresses) = (WebSocket::new(), Vec::new(), Vec::new());
        for byte in REQUEST.bytes().chain([0x82, 0x82, 1, 1, 1, 1, b'a' ^ 1, b'b' ^ 1]) {
            let decoded = socket.decode_input(&[byte]).unwrap();
            data.extend(decoded.data);
            addresses.extend(decoded.forwarded_ip);
        }
        assert_eq!((&data[..], &addresses[..]), (&b"ab"[..], &[IpAddr::from([192, 0, 2, 2])][..]));
        socket.encode_output(&mut data).unwrap();
        assert!(data.starts_with(b"HTTP/1.1 101") && data.ends_with(b"\r\n\r\n\x82\x02ab"));
    }

    #[test]
    fn an_endless_request_and_unread_pongs_end_the_connection() {
        assert!(
            WebSocket::new().decode_input(&[b"GET /", &[b'a'; MAX_WEB_SOCKET_REQUEST_BYTES][..]].concat()).is_err()
        );
        let pings = [0x89, 0x80, 0, 0, 0, 0].repeat(MAX_WEB_SOCKET_MESSAGE_BYTES);
        assert!(WebSocket::new().decode_input(&[REQUEST.as_bytes(), &pings].concat()).is_err());
    }
}
