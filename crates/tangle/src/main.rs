//! Peer-to-peer shared feeds: the command line.

mod arguments;
mod commands;
mod context;
mod error;
mod input;
mod logging;
mod output;
mod session;
mod signal;

use std::process::ExitCode;

use crate::arguments::Arguments;
use crate::context::Context;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    signal::block_hangup();
    let Arguments { global, command } = Arguments::parse_or_exit();
    if !matches!(&command, commands::Command::Relay(args) if args.handles_hangup()) {
        signal::unblock_hangup();
    }
    let log = logging::init_logging(global.log_format, command.is_service());
    let context = Context::new(&global);
    let result = run_command(command, &context);
    log.iter().for_each(|queue| queue.wait_until_written());
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => error::report_error(&error, global.json),
    }
}

fn run_command(command: commands::Command, context: &Context) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(command.run(context));
    // An interrupted command may leave a blocking task behind, which must not delay the exit.
    runtime.shutdown_background();
    result
}
