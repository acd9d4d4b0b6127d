//! `tangle completions`.

use clap::CommandFactory;
use clap_complete::Shell;
use serde_json::json;

use crate::arguments::Arguments;
use crate::context::Context;

const EXAMPLES: &str = "\
Examples:
  tangle completions bash > ~/.local/share/bash-completion/completions/tangle
  tangle completions zsh > ~/.zfunc/_tangle
  tangle completions fish > ~/.config/fish/completions/tangle.fish";

/// Print the completion script for a shell
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    shell: Shell,
}

pub fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut Arguments::command(), "tangle", &mut script);
    let script = String::from_utf8(script)?;
    context.output.print_result(&json!({ "script": script }), || script.clone())
}
