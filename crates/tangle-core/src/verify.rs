//! Signature verification of posts.

use crate::post::{build_post_message, check_granted_key};
use crate::{Post, VerifiedPost};

/// Splits `posts` into the verified and the invalid ones, each in input order.
pub fn verify_posts(posts: Vec<Post>) -> (Vec<VerifiedPost>, Vec<Post>) {
    let (valid, invalid): (Vec<_>, _) = posts.into_iter().partition(|post| {
        post.header().key.verify(&build_post_message(&post.id()), &post.signature())
            && check_granted_key(post.header()).is_ok()
    });
    (valid.into_iter().map(VerifiedPost).collect(), invalid)
}
