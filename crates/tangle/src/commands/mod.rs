//! One module per command group. Each has a clap `Args` and an async `run`.

mod cluster;
mod completions;
mod network;
mod relay;

use crate::context::Context;

#[derive(clap::Subcommand)]
pub enum Command {
    Cluster(cluster::Args),
    Network(network::Args),
    Relay(relay::Args),
    Completions(completions::Args),
}

impl Command {
    /// Whether the command runs until a signal, and logs meanwhile.
    pub fn is_service(&self) -> bool {
        matches!(self, Self::Cluster(_) | Self::Relay(_))
    }

    pub async fn run(self, context: &Context) -> anyhow::Result<()> {
        match self {
            Self::Cluster(args) => cluster::run(args, context).await,
            Self::Network(args) => network::run(args, context).await,
            Self::Relay(args) => relay::run(args, context).await,
            Self::Completions(args) => completions::run(args, context),
        }
    }
}
