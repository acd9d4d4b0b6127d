//! One module per command or command group, each with its clap `Args` and its `run`.

mod app;
mod app_request;
mod archive;
mod attachment;
mod cluster;
mod completions;
mod contacts;
mod daemon;
mod demo;
mod device;
mod doctor;
mod explain;
mod feed;
mod init;
mod log;
mod network;
mod notifications;
mod post;
mod profile;
mod reactions;
mod relay;
mod search;
mod status;
mod storage;
mod sync;
mod ticket;
mod undo;
mod warnings;
mod web;

use crate::context::Context;

#[derive(clap::Subcommand)]
pub enum Command {
    Init(init::Args),
    Post(post::PostArgs),
    Log(log::Args),
    Search(search::Args),
    Download(attachment::Args),
    Edit(post::EditArgs),
    Delete(post::DeleteArgs),
    Remove(post::RemoveArgs),
    Hide(post::HideArgs),
    React(reactions::ReactArgs),
    Pin(reactions::PinArgs),
    Report(feed::moderation::ReportArgs),
    Undo(undo::Args),
    Message(contacts::MessageArgs),
    Follow(contacts::FollowArgs),
    Requests(contacts::RequestsArgs),
    Block(contacts::BlockArgs),
    Notifications(notifications::Args),
    Feed(feed::Args),
    Device(device::Args),
    App(app::Args),
    Name(profile::NameArgs),
    Contact(profile::ContactArgs),
    Connect(sync::ConnectArgs),
    Sync(sync::SyncArgs),
    Export(archive::ExportArgs),
    Import(archive::ImportArgs),
    Status(status::Args),
    Storage(storage::Args),
    Explain(explain::Args),
    Doctor(doctor::Args),
    Web(web::Args),
    Daemon(daemon::Args),
    Demo(demo::Args),
    Cluster(cluster::Args),
    Network(network::Args),
    Relay(relay::Args),
    Completions(completions::Args),
}

impl Command {
    /// Whether the command runs until a signal, and logs meanwhile.
    pub fn is_service(&self) -> bool {
        matches!(self, Self::Daemon(_) | Self::Cluster(_) | Self::Relay(_))
    }

    pub async fn run(self, context: &Context) -> anyhow::Result<()> {
        match self {
            Self::Init(args) => init::run(args, context).await,
            Self::Post(args) => post::run_post(args, context).await,
            Self::Log(args) => log::run(args, context).await,
            Self::Search(args) => search::run(args, context).await,
            Self::Download(args) => attachment::run(args, context).await,
            Self::Edit(args) => post::run_edit(args, context).await,
            Self::Delete(args) => post::run_delete(args, context).await,
            Self::Remove(args) => post::run_remove(args, context).await,
            Self::Hide(args) => post::run_hide(args, context).await,
            Self::Report(args) => feed::moderation::run_report(args, context).await,
            Self::React(args) => reactions::run_react(args, context).await,
            Self::Pin(args) => reactions::run_pin(args, context).await,
            Self::Undo(args) => undo::run(args, context).await,
            Self::Message(args) => contacts::run_message(args, context).await,
            Self::Follow(args) => contacts::run_follow(args, context).await,
            Self::Requests(args) => contacts::run_requests(args, context).await,
            Self::Block(args) => contacts::run_block(args, context).await,
            Self::Notifications(args) => notifications::run(args, context).await,
            Self::Feed(args) => feed::run(args, context).await,
            Self::Device(args) => device::run(args, context).await,
            Self::App(args) => app::run(args, context).await,
            Self::Name(args) => profile::run_name(args, context).await,
            Self::Contact(args) => profile::run_contact(args, context).await,
            Self::Connect(args) => sync::run_connect(args, context).await,
            Self::Sync(args) => sync::run_sync(args, context).await,
            Self::Export(args) => archive::run_export(args, context).await,
            Self::Import(args) => archive::run_import(args, context).await,
            Self::Status(args) => status::run(args, context).await,
            Self::Storage(args) => storage::run(args, context).await,
            Self::Explain(args) => explain::run(args, context).await,
            Self::Doctor(args) => doctor::run(args, context).await,
            Self::Web(args) => web::run(args, context).await,
            Self::Daemon(args) => daemon::run(args, context).await,
            Self::Demo(args) => demo::run(args, context).await,
            Self::Cluster(args) => cluster::run(args, context).await,
            Self::Network(args) => network::run(args, context).await,
            Self::Relay(args) => relay::run(args, context).await,
            Self::Completions(args) => completions::run(args, context),
        }
    }
}
