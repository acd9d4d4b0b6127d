//! The history generator produces what the benchmarks claim.

use tangle_core::{Graph, Post, verify_posts};
use tangle_lab::history::{BacklogKind, FeedGenerator, FeedShape, sign_drafts};

#[test]
fn generated_posts_are_valid_and_keep_their_branches_open() {
    for parent_count in [1, 8] {
        let shape = FeedShape { writer_count: 40, branch_count: 30, parent_count, ..FeedShape::default() };
        let (mut generator, mut drafts) = FeedGenerator::new(shape, 1);
        drafts.extend(generator.generate_posts(500, 100));
        drafts.extend(generator.generate_backlog(BacklogKind::OneKey, 50));
        drafts.extend(generator.generate_backlog(BacklogKind::ManyKeys(40), 50));
        let (posts, invalid) = verify_posts(sign_drafts(&drafts).into_iter().map(Post::from).collect());
        assert_eq!(invalid, []);

        let mut graph = Graph::new(generator.feed);
        assert_eq!(graph.insert(posts).appended.len(), drafts.len());
        assert_eq!((graph.get_head_count(), graph.get_content_count()), (30, 600));
        assert!((0..graph.len()).any(|index| graph.is_concurrent_with_revocation(index)));
        let joining = sign_drafts(&generator.generate_backlog(BacklogKind::Joining, 50));
        assert_eq!(graph.insert(joining).appended.len(), 50);
    }
}

#[test]
fn adversarial_histories_get_their_verdicts_on_a_small_stack() {
    let report = tangle_lab::bench::adversarial::measure_cases(300, 1).unwrap();
    assert_eq!(report.cases.len(), tangle_lab::history::ADVERSARIAL_CASES.len());
}
