//! `tangle relay`.

use crate::context::Context;

#[derive(clap::Args)]
pub struct Args {}

pub async fn run(_args: Args, _context: &Context) -> anyhow::Result<()> {
    todo!()
}
