//! The route tables, by who may call them. The router and the OpenAPI document are both built from these.

#[cfg(unix)]
mod archives;
mod attachments;
mod changes;
mod contacts;
mod devices;
mod events;
mod explanations;
mod feeds;
mod invites;
pub(crate) mod login;
mod members;
mod moderation;
mod notifications;
mod posts;
mod reactions;
mod search;
mod status;
mod storage;

use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::server::ApiState;

/// The routes that need no token.
pub(crate) fn create_public_routes() -> OpenApiRouter<ApiState> {
    OpenApiRouter::new().routes(routes!(login::redeem_web_login))
}

/// The routes that an app's token may call too, within its scope.
pub(crate) fn create_app_routes() -> OpenApiRouter<ApiState> {
    OpenApiRouter::new()
        .routes(routes!(status::get_status))
        .routes(routes!(feeds::list_feeds))
        .routes(routes!(feeds::get_feed))
        .routes(routes!(members::list_members))
        .routes(routes!(posts::list_posts, posts::create_post))
        .routes(routes!(posts::create_post_batch))
        .routes(routes!(posts::get_post, posts::edit_post, posts::delete_post))
        .routes(routes!(posts::restore_post))
        .routes(routes!(reactions::add_reaction, reactions::remove_reaction))
        .routes(routes!(attachments::upload_post))
        .routes(routes!(attachments::download_attachment))
        .routes(routes!(explanations::explain_post))
        .routes(routes!(explanations::get_neighborhood))
        .routes(routes!(search::search_posts))
        .routes(routes!(events::stream_events))
}

/// The routes that only the device's token may call.
pub(crate) fn create_device_routes() -> OpenApiRouter<ApiState> {
    let router = OpenApiRouter::new();
    #[cfg(unix)]
    let router = router
        .routes(routes!(status::run_checks))
        .routes(routes!(status::repair_posts))
        .routes(routes!(archives::export_feeds))
        .routes(routes!(archives::import_feeds));
    router
        .routes(routes!(status::set_network))
        .routes(routes!(status::set_profile))
        .routes(routes!(status::sync_with_peer))
        .routes(routes!(login::create_web_login))
        .routes(routes!(login::get_renewal_key))
        .routes(routes!(feeds::create_feed))
        .routes(routes!(feeds::change_feed))
        .routes(routes!(feeds::follow_feed, feeds::unfollow_feed))
        .routes(routes!(feeds::leave_feed))
        .routes(routes!(feeds::convert_feed))
        .routes(routes!(feeds::list_unread_posts, feeds::mark_read))
        .routes(routes!(members::grant_role))
        .routes(routes!(members::revoke_members))
        .routes(routes!(members::list_lapsed_members))
        .routes(routes!(members::restore_members))
        .routes(routes!(members::dismiss_warnings))
        .routes(routes!(moderation::list_join_requests))
        .routes(routes!(moderation::decide_join_requests))
        .routes(routes!(moderation::report_post))
        .routes(routes!(moderation::list_reports))
        .routes(routes!(moderation::dismiss_report))
        .routes(routes!(moderation::list_removed_members))
        .routes(routes!(moderation::reinstate_member))
        .routes(routes!(contacts::start_conversation))
        .routes(routes!(contacts::follow_person))
        .routes(routes!(contacts::list_requests))
        .routes(routes!(contacts::accept_request))
        .routes(routes!(contacts::decline_request))
        .routes(routes!(contacts::list_blocks))
        .routes(routes!(notifications::list_notifications))
        .routes(routes!(
            notifications::get_push_subscription,
            notifications::set_push_subscription,
            notifications::delete_push_subscription
        ))
        .routes(routes!(contacts::block_person, contacts::unblock_person))
        .routes(routes!(posts::set_visibility))
        .routes(routes!(posts::remove_post))
        .routes(routes!(reactions::pin_post, reactions::unpin_post))
        .routes(routes!(changes::list_revoked_changes))
        .routes(routes!(changes::undo_changes))
        .routes(routes!(changes::confirm_changes))
        .routes(routes!(storage::get_storage, storage::change_storage))
        .routes(routes!(invites::list_invites, invites::create_invite))
        .routes(routes!(invites::withdraw_invite))
        .routes(routes!(invites::list_joins, invites::join_feed))
        .routes(routes!(invites::dismiss_join))
        .routes(routes!(invites::create_qr_code))
        .routes(routes!(devices::list_devices))
        .routes(routes!(devices::invite_device))
        .routes(routes!(devices::wait_for_pairing))
        .routes(routes!(devices::revoke_device))
        .routes(routes!(devices::post_key_notices))
        .routes(routes!(devices::list_apps, devices::add_app))
        .routes(routes!(devices::describe_app_request))
        .routes(routes!(devices::approve_app))
        .routes(routes!(devices::revoke_app))
}
