//! `tangle explain`.

use tangle_api::types::{Explanation, PostSummary, Verdict};

use crate::context::Context;
use crate::output::format::{format_time, shorten_id};
use crate::output::{Palette, escape_line};
use crate::session::{encode_component, run_synced};

/// Show why a post is valid, rejected or held
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tangle explain k3f9x")]
pub struct Args {
    /// The post's ID prefix, as `tangle log` shows it
    post: String,
}

pub async fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let path = format!("/v1/posts/{}/explanation", encode_component(&args.post));
    let explanation: Explanation = run_synced(context, async |session| session.client.get(&path).await).await?;
    context.output.print_result(&explanation, || format_explanation(&explanation, context.output.palette))
}

fn format_explanation(explanation: &Explanation, palette: Palette) -> String {
    let verdict = match explanation.verdict {
        Verdict::Valid => palette.paint_success("valid"),
        Verdict::Held => palette.paint_warning("held"),
        Verdict::Rejected => palette.paint_error("rejected"),
    };
    let format_posts = |posts: &[PostSummary]| posts.iter().map(format_summary).collect::<Vec<_>>();
    let sections = [
        ("The key's proof, up to the identity", format_posts(&explanation.key_chain)),
        ("The role's proof, up to the feed", format_posts(&explanation.role_chain)),
        ("Revocations", format_posts(&explanation.revocations)),
        ("Missing ancestors", explanation.missing.clone()),
    ];
    let mut text = format!("{} is {verdict}: {}", shorten_id(&explanation.id), escape_line(&explanation.reason));
    for (title, lines) in sections.iter().filter(|(_, lines)| !lines.is_empty()) {
        text.push_str(&format!("\n\n{}\n  {}", palette.paint_strong(title), lines.join("\n  ")));
    }
    text
}

fn format_summary(post: &PostSummary) -> String {
    let (author, description) = (escape_line(&post.author_name), escape_line(&post.description));
    // The root of an identity log claims no time.
    let time = if post.timestamp == 0 { String::new() } else { format_time(post.timestamp) };
    format!("{}  {time:16}  {author} {description}", shorten_id(&post.id))
}
