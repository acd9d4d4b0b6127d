//! Shows a ticket that a person passes on.

use std::io::IsTerminal;

use serde::Serialize;
use tangle_api::types::{QrCode, TicketRequest};

use crate::output::{Palette, format_qr_code};
use crate::session::Session;

/// Prints `ticket` alone to stdout, so that a script can capture it, and its QR code and `instructions` to stderr.
/// With `--json`, prints only `result`.
pub async fn print_ticket(
    session: &Session,
    result: &impl Serialize,
    ticket: &str,
    instructions: &str,
) -> anyhow::Result<()> {
    if !session.output.is_json {
        let request = TicketRequest { ticket: ticket.to_owned(), timeout_s: None };
        // A ticket that is too long for a QR code still works as text.
        if let Ok(code) = session.client.post::<QrCode>("/v1/qr-codes", &request).await {
            session.output.print_note(&format_qr_code(&code.rows, Palette::new(std::io::stderr().is_terminal())));
        }
    }
    session.output.print_result(result, || ticket.to_owned())?;
    session.output.print_note(instructions);
    Ok(())
}
