// The fields of the API's responses that the page reads. /v1/openapi.json has all of them.

export type Role = "reader" | "writer" | "admin" | "owner";
export type KeyLevel = "app" | "standard" | "manage" | "recovery";
export type ProblemCode =
  "no_network" | "offline" | "relays_unreachable" | "refused" | "too_few_receipts" | "storage_failed";

export interface Status {
  identity: string;
  key: string;
  name: string;
  level: KeyLevel | null;
  network: string | null;
  is_revoked: boolean;
  is_online: boolean;
  is_connected: boolean;
  relay_refusal: string | null;
  unsaved_count: number;
  is_current: boolean;
  feed_count: number;
  current_feed_count: number;
  delivery_problem: { code: ProblemCode; since: number; detail: string } | null;
  access_warnings: AccessWarning[];
}

export interface AccessWarning {
  code:
    | "pending_key_revocation"
    | "pending_removal"
    | "lapsed_members"
    | "suspect_members"
    | "unconverted_members"
    | "incomplete_recovery"
    | "unverified_epoch";
  feed: string | null;
  feed_name: string;
  count: number;
  keys: DeviceKey[];
  members: { identity: string; name: string }[];
  feed_count: number;
  pending_notice_count: number;
}

export interface Feed {
  id: string;
  name: string;
  peer?: string;
  has_ended?: boolean;
  description: string;
  pinned_posts: string[];
  role: Role | null;
  is_removed: boolean;
  post_count: number;
  unread_count: number;
  is_muted: boolean;
  predecessor: string | null;
  last_post: (Pick<Post, "id" | "author_name" | "timestamp" | "text" | "state"> & { attachment_count: number }) | null;
  missing_count: number;
  backlog_count: number;
  last_arrival: number;
  digest: string;
}

export interface Post {
  id: string;
  feed: string;
  identity: string;
  author_name: string;
  timestamp: number;
  text: string;
  state: "original" | "edited" | "deleted" | "hidden" | "removed" | "unsupported" | "missing" | "awaiting_key";
  pending_edit?: Post["state"];
  reply_to: string | null;
  app_name?: string;
  reactions: { emoji: string; count: number; is_own: boolean }[];
  attachments?: { name: string; media_type: string; byte_count: number }[];
  concurrent_with_revocation: boolean;
  has_peer_copy?: boolean;
  receipt_count?: number;
  is_saved?: boolean;
}

export interface PostPage {
  posts: Post[];
  next: string | null;
  previous: string | null;
}

export interface NotificationEntry {
  kind: "reply" | "mention" | "message";
  post: Post;
}

export interface Person {
  identity: string;
  name: string;
}

export interface IncomingRequest {
  id: string;
  kind: "conversation" | "follow";
  sender: Person;
  feed_name: string;
}

export interface Member {
  identity: string;
  name: string;
  role: Role;
}

export interface LapsedMember extends Member {
  cause: "issuer_revoked" | "revoker_revoked" | "removed_earlier" | "removed_by_cascade";
  granted_by: { identity: string; name: string };
  is_granted_by_revoked_key: boolean;
}

export interface RemovedMember extends Member {
  removed_at: number;
}

export interface JoinRequest extends Member {
  received_at: number;
}

export interface Report {
  id: string;
  reporter: { identity: string; name: string };
  reason: string;
  post: Post;
}

export interface Invite {
  id: string;
  ticket: string | null;
  role: Role;
  use_count: number;
  max_use_count: number;
  expires_at: number;
  needs_approval: boolean;
  state: "open" | "expired" | "used_up" | "issuer_revoked" | "withdrawn";
}

export interface Join {
  feed: string;
  feed_name: string;
  state: "pending" | "joined" | "refused";
  detail: string | null;
  cause: string | null;
  is_downloading: boolean;
  awaits_approval: boolean;
  relay_error: string | null;
}

export interface DeviceKey {
  key: string;
  name: string | null;
  level: KeyLevel;
  added_at: number;
  is_revoked: boolean;
  is_this_device: boolean;
}

export interface KeyRevocation {
  added_keys: DeviceKey[];
  added_members: { feed: string; feed_name: string; members: Member[] }[];
  pending_notice_feeds: string[];
  is_confirmed: boolean;
}

export interface RevokedChange {
  /** Set by the page for those of `disputed_changes`. */
  isDisputed?: true;
  id: string;
  key: string;
  kind: "edit" | "restore" | "delete" | "show" | "hide" | "remove";
  identity: string;
  author_name: string;
}

export interface PostSummary {
  id: string;
  kind:
    | "identity_root"
    | "add_key"
    | "revoke_key"
    | "identity_merge"
    | "feed_root"
    | "grant"
    | "revoke"
    | "key_notice"
    | "content"
    | "merge";
  identity: string;
  author_name: string;
  parents: string[];
  subjects: string[];
  level: Role | KeyLevel | null;
}

export interface Explanation {
  verdict: "valid" | "held" | "rejected";
  key_chain: PostSummary[];
  role_chain: PostSummary[];
  revocations: PostSummary[];
  has_revoked_key: boolean;
}

export interface App {
  key: string;
  name: string;
  feeds: string[];
  is_revoked: boolean;
}
