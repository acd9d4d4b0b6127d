// The page's text in English. Its type makes `tsc` check that every language has every message.

export const english = {
  otherLanguage: "中文",
  invalidTime: "invalid time",
  close: "Close",
  cancel: "Cancel",
  save: "Save",
  name: "Name",
  copy: "Copy",
  copied: "Copied",
  qrCode: "QR code",
  failed: "That did not work",
  loginNeeded: "Run `tangle web` in a terminal to open this page.",
  daemonUnreachable: "The daemon does not answer. Start it with `tangle daemon`.",
  welcome: "Welcome to tangle",
  yourName: "Your name, as neighbours will see it",
  hasOtherDevice: "I already use tangle on another device",
  hasPhrase: "Recover with my 24 words",
  pairThisDevice: "Link this device",
  pairingCode: "Code from your other device",
  pairingInstructions:
    "Use only a code that you made yourself, under “Devices” on your other device. Keep that device open.",
  recover: "Recover",
  recoveryWarning: "All of your other devices and apps will lose access. You can link them again afterwards.",
  anyInvite: "Any invite code from a neighbour, to find your network",
  phraseInstructions:
    "Write down these 24 words. They bring your feeds back if you lose this device, and are not shown again. Whoever has them can act as you.",
  phraseSaved: "I have written them down",
  storageAtRisk:
    "This browser may delete your unsaved posts when space runs low. Adding tangle to the home screen protects them.",
  inviteLinkInstructions: "Send this link to the newcomer, or let them scan the code.",
  pairingLinkInstructions:
    "Open this link on the new device, or scan the code with it. It works once. Keep this page open.",
  /** @type {(names: string) => string} */
  recovered: (names) => `This device is yours again. These have lost access: ${names}.`,
  /** @type {(detail: string) => string} */
  workerFailed: (detail) => `tangle has stopped in this browser (${detail}). Reload the page if it does not resume.`,
  deviceStalled: "The device is not answering. What you see may be out of date.",
  /** @type {(names: string) => string} */
  recoveryPending: (names) => `These still work until the relays have their revocation: ${names}. Keep this page open.`,
  recoveryUnconfirmed:
    "The relays have not confirmed your recovery, so a stolen device may still work, and the 24 words may be wrong. Recover again once you are online.",
  recoverAgain: "Recover again",
  eraseDevice: "Erase and start over",
  /** @type {(count: number) => string} */
  eraseWarning: (count) =>
    "This deletes the key and the posts in this browser, so that you can link it or recover here." +
    (count > 0 ? ` Posts and changes that no relay has confirmed will be lost: ${count}.` : ""),
  /** @type {(name: string) => string} */
  alreadyPaired: (name) => `This browser is already a device of ${name}. Open the link in another browser or profile.`,
  setupErrors: {
    recovery_running: "A recovery is running in this browser.",
    phrase_expired: "These words are no longer valid, because another tab has set this browser up. Discard them.",
    other_identity: "These words belong to another identity than the one in this browser.",
  },
  /** @type {(reason: string) => string} */
  relayRefusal: (reason) => `The relays refuse this device: ${reason}.`,
  deviceRevoked: "This device has been revoked. It can no longer post or receive posts.",
  /** @type {(time: string, cause: string) => string} */
  deliveryProblem: (time, cause) => `Your posts have not been saved since ${time}. ${cause}`,
  problemCauses: {
    no_network: "They reach nobody: this device has no relay network. Join a feed with an invite.",
    offline: "They reach nobody: this device is set to offline.",
    relays_unreachable: "They reach nobody: no relay answers. Check the connection.",
    refused: "The relays refuse them.",
    too_few_receipts: "Fewer than two relays have confirmed them.",
    storage_failed: "This device cannot write to its disk.",
  },
  connections: {
    current: "Up to date",
    connecting: "Connecting…",
    offline: "Offline",
    local: "No relay network",
    revoked: "Revoked",
    refused: "Refused by the relays",
    recovering: "Recovery not confirmed",
    unknown: "Not answering",
  },
  /** @type {(count: number, total: number) => string} */
  catchingUp: (count, total) => `Catching up: ${count} of ${total} feeds`,
  removedFromFeed: "You were removed from this feed. An admin can add you again.",
  goOffline: "Go offline",
  goOnline: "Go online",
  rename: "Rename",
  displayName: "Display name",
  feeds: "Feeds",
  newFeed: "New feed",
  create: "Create",
  isPublic: "Anyone with its ID can read it",
  join: "Join",
  joinFeed: "Join a feed",
  inviteCode: "Invite code",
  /** @type {(feed: string) => string} */
  joinDownloading: (feed) => `Downloading ${feed}. Your role follows its posts, once it is granted.`,
  /** @type {(feed: string) => string} */
  joinPending: (feed) => `Waiting for an admin's device to let you into ${feed}.`,
  /** @type {(feed: string, error: string) => string} */
  joinUnreachable: (feed, error) =>
    `The request to join ${feed} waits, because no relay is reachable (${error}). ` +
    "If you are online, the invite's relays may have been replaced: ask for a new invite.",
  /** @type {(feed: string, reason: string) => string} */
  joinRefused: (feed, reason) => `Could not join ${feed}: ${reason}`,
  unnamedFeed: "Not received yet",
  selectFeed: "Select a feed.",
  noPosts: "No posts yet.",
  /** @type {(count: number) => string} */
  unreadCount: (count) => `${count} unread`,
  /** @type {(count: number) => string} */
  postCount: (count) => `${count.toLocaleString("en")} ${count === 1 ? "post" : "posts"}`,
  timeline: "Posts; use the arrow keys to move between them",
  jumpToNewest: "Jump to newest",
  writePost: "Write a post",
  send: "Send",
  sending: "Sending…",
  sendAgain: "Send again",
  discard: "Discard",
  stopSending: "Stop retrying",
  mayBePublished:
    "The device may already have this post, and then publishes it even if you stop. Look for it in the feed before you write it again.",
  feedNotFollowed: "This post was not sent, and you no longer follow its feed:",
  filesTooLarge: "The files of one post can have at most 100 MiB together.",
  draftsNotLoaded: "Waiting for this browser's storage",
  draftNotStored: "This browser's storage cannot hold this text. Shorten it, or discard other drafts.",
  unsentEdit: (/** @type {string} */ text) => `Unsent edit: ${text}`,
  missingFile: (/** @type {string} */ name) => `${name} is no longer available. Press Edit, and attach it again.`,
  showUnread: "Show the first",
  mute: "Mute",
  unmute: "Unmute",
  muted: "Muted",
  attachmentPreview: "[File]",
  apps: "Apps",
  noApps: "No app can use your feeds.",
  connectApp: "Connect an app",
  appLink: "Link or code that the app shows",
  next: "Next",
  allow: "Allow",
  /** @type {(name: string) => string} */
  appRequest: (name) => `An app that calls itself “${name}” asks to read and post as you.`,
  appCodeWarning: "Allow it only if you have just asked for this, and the app shows this code:",
  appFeeds: "The feeds that it may use, with all of their history",
  /** @type {(name: string) => string} */
  appConnected: (name) => `${name} is connected. You can return to it now.`,
  /** @type {(name: string) => string} */
  revokeAppWarning: (name) => `${name} will no longer read or post. It keeps what it has read, and its posts stay.`,
  /** @type {(name: string) => string} */
  viaApp: (name) => `via ${name}`,
  search: "Search",
  noMatches: "No post matches.",
  moreResults: "More results",
  /** @type {(count: number) => string} */
  unsearchedCount: (count) => `Posts that were not searched, because this device lacks their texts: about ${count}.`,
  markRead: "Mark all as read",
  revokedDevicePost:
    "This post was written or edited on a device that its owner later revoked. If it was stolen by then, do not trust the post.",
  findMember: "Find a member",
  technicalDetails: "Technical details",
  stolenDevicePost: "This post was written on a device that its owner has reported stolen. Do not trust it.",
  /** @type {(shownCount: number, count: number) => string} */
  memberCount: (shownCount, count) =>
    (shownCount < count ? `${shownCount} of ` : "") + `${count} ${count === 1 ? "member" : "members"}`,
  /** @type {(count: number) => string} */
  backlogCount: (count) => `${count.toLocaleString("en")} more to download`,
  cannotWrite: "You cannot post in this feed.",
  reply: "Reply",
  edit: "Edit",
  delete: "Delete",
  hide: "Hide",
  unhide: "Show again",
  inspect: "Details",
  /** @type {(name: string) => string} */
  replyingTo: (name) => `Replying to ${name}`,
  editing: "Editing your post",
  earlierPost: "Reply to an earlier post",
  deleteWarning:
    "The post is erased on this device now, and on members' devices when they next connect. The relays and your other devices keep a copy for 7 days, unless set otherwise, so that you can restore it. Former members, earlier export files and backups still have it.",
  deleteUnsavedWarning:
    "No relay has confirmed this text. Unless one has it by now, no copy will remain, and you cannot restore it.",
  removePost: "Remove",
  removePostWarning:
    "The post is erased on members' devices when they next connect. The relays and the author's devices keep a copy for 7 days, unless set otherwise, so that an admin can restore it. Former members, earlier export files and backups still have it.",
  attach: "Attach",
  detach: (/** @type {string} */ name) => `Do not attach ${name}`,
  keepOriginals: "Send photos as originals, which may show where they were taken",
  unreadablePhoto: (/** @type {string} */ name) =>
    `This browser cannot remove the location from ${name}. Send it as an original, or leave it out.`,
  restorePost: "Restore",
  edited: "edited",
  pendingEdit: "a newer edit cannot be read yet",
  absentTexts: {
    deleted: "Deleted by its author",
    hidden: "Hidden by an admin",
    removed: "Removed by an admin",
    unsupported: "This version cannot show this post",
    awaiting_key: "The key for this text has not arrived yet",
    missing: "The text has not arrived yet, or no copy of it remains",
  },
  onDevice: "○ On this device",
  onAnotherDevice: "◔ On another device",
  onOneRelay: "◐ On one relay",
  saved: "✓ Saved",
  late: "Concurrent with a revocation",
  lateDescription:
    "This post's device or author was revoked by someone who had not seen the post. It may come from a stolen device.",
  members: "Members",
  role: "Role",
  remove: "Remove",
  leave: "Leave this feed",
  levels: {
    reader: "Reader",
    writer: "Writer",
    admin: "Admin",
    owner: "Owner",
    app: "App",
    standard: "Standard",
    manage: "Can manage devices",
    recovery: "Recovery phrase",
  },
  /** @type {(name: string) => string} */
  roleOf: (name) => `Role of ${name}`,
  /** @type {(name: string) => string} */
  removeWarning: (name) => `${name} will lose access. Their posts stay, unless you remove them too.`,
  leaveWarning: "You give up your role, and need an invite to return.",
  lapsedMembers: "Lost their role through a revoked device or admin",
  restore: "Restore",
  review: "Review",
  keep: "Keep",
  dismiss: "Stop warning",
  /** @type {(role: string) => string} */
  restoreAs: (role) => `Restore as ${role}`,
  /** @type {(name: string, role: string) => string} */
  restoreWarning: (name, role) => `${name} will get the role ${role}.`,
  /** @type {(role: string, issuer: string, isKeyRevoked: boolean) => string} */
  grantOrigin: (role, issuer, isKeyRevoked) =>
    `${role}, granted by ${issuer}${isKeyRevoked ? " on a revoked device, which a thief may have used" : ""}.`,
  lapseCauses: {
    issuer_revoked: "The role ended with that revocation.",
    revoker_revoked: "A revoked device or admin took the role.",
    removed_earlier: "The role was taken before the revocation, probably on purpose.",
    removed_by_cascade: "The role was taken together with a thief's additions, but someone else had granted it too.",
  },
  /** @type {(names: string[], count: number) => string} */
  nameList: (names, count) => names.join(", ") + (count > names.length ? ` and ${count - names.length} more` : ""),
  /** @type {Record<import("./types.js").AccessWarning["code"], (names: string, feed: string, count: number) => string>} */
  accessWarnings: {
    pending_key_revocation: (names, _, count) =>
      `${names} can still read and post in ${count} ${count === 1 ? "feed" : "feeds"}: the relays do not have the revocation yet.`,
    pending_removal: (names, feed) => `The relays do not have your change yet, so ${feed} is still open to ${names}.`,
    unconverted_members: (names, feed) =>
      `A device that lacks the conversion of ${feed} has changed the roles of ${names}. That has no effect yet.`,
    lapsed_members: (names, feed) => `A revocation also ended the roles of these members of ${feed}: ${names}.`,
    suspect_members: (names, feed) => `A revoked device of yours gave roles in ${feed} to ${names}.`,
    unverified_epoch: (names, feed) =>
      `Nobody else can read your new posts in ${feed} yet. You have read posts by ${names} whose key the relays do not confirm, so this device may lack a member's removal.`,
    incomplete_recovery: () =>
      "The recovery is incomplete: a stolen device may be able to revoke this one, and some texts may stay encrypted. Stop the daemon, and run `tangle init --recover --network TICKET`.",
  },
  shareAnyway: "Share anyway",
  invite: "Invite",
  createInvite: "Create an invite",
  useCount: "Uses",
  lifetimeDays: "Days valid",
  inviteOfOtherDevice: "The code is on another device",
  openInvites: "Open invites",
  show: "Show",
  inviteEnded: "Ended",
  withdraw: "Withdraw",
  inviteInstructions: "Give this code to the newcomer, who enters it under “Join” or in `tangle feed join`.",
  /** @type {(count: number, total: number, time: string) => string} */
  inviteSummary: (count, total, time) => `Used ${count} of ${total} times, expires ${time}`,
  devices: "Devices",
  thisDevice: "This device",
  revoked: "Revoked",
  linkDevice: "Link a device",
  /** @type {(prefix: string) => string} */
  deviceName: (prefix) => `Device ${prefix}`,
  /** @type {(time: string) => string} */
  addedAt: (time) => `added ${time}`,
  newDeviceName: "Name of the new device, such as “laptop”",
  linkInstructions:
    "On the new device, run `tangle init --link` with this code. It works once. Keep this device running.",
  stolen: "This device was stolen",
  revoke: "Revoke",
  /** @type {(name: string) => string} */
  stolenWarning: (name) => `${name} will lose access to all of your feeds for good. Its earlier posts stay.`,
  /** @type {(name: string) => string} */
  stolenManagerWarning: (name) =>
    `${name} can manage devices, so a thief can revoke this device in return, also after you have revoked it. Only your 24 words end that.`,
  revokeMeanwhile: "If it was not stolen, or you do not have the words here, revoke it now. Its earlier posts stay.",
  recoveryCommand: "Stop the daemon, and run this command, which asks for the 24 words:",
  regainAccess: "Regain access",
  revokedNextSteps:
    "If you did not revoke this device, a thief may have. Recover with your 24 words, which locks all other devices out.",
  manageNeeded: "To link or revoke a device, use one that can manage devices, or your recovery phrase.",
  revokedDevice: "Device revoked",
  addedNothing: "It had added no device and no member.",
  additions: "It had added or promoted the following. Revoke any that you do not recognize.",
  additionsUnknown: "Not known yet: what it did since this device was last up to date.",
  /** @type {(name: string, feed: string, role: string) => string} */
  grantedRole: (name, feed, role) => `${name}, added or promoted to ${role} in ${feed}`,
  promotionHint: "If they were a member before, lower their role under “Members” instead.",
  showReport: "What it did",
  /** @type {(device: string, count: number) => string} */
  recentChanges: (device, count) => `Recent edits, deletions and hidings on the revoked ${device}: ${count}.`,
  /** @type {(name: string, count: number) => string} */
  recentChangesByPerson: (name, count) =>
    `Recent changes to posts by ${name}, whose device or admin role was then revoked: ${count}.`,
  keepWarning: "The deleted and removed posts among them are erased for good after 7 days, unless set otherwise.",
  disputedChanges:
    "These took down posts of a device that was already revoked. Undoing them may show a thief's posts again.",
  /** @type {(count: number) => string} */
  missingRestoredFiles: (count) => `Restored posts that lack a file, which no reachable relay or device has: ${count}.`,
  undoChanges: "Undo them",
  undoIncomplete: "Not everything was undone",
  remainingEdits: (/** @type {number} */ count) =>
    `Changes that stay in effect, because this device lacks the earlier text: ${count}. Undo them again when the relays are reachable.`,
  missingRestoredTexts: (/** @type {number} */ count) =>
    `Posts that stay erased, because no reachable relay or device has a copy of them: ${count}.`,
  undoWarning: "Undoing also shows the posts again that you deleted there yourself.",
  revocationSigned: "Revocation signed",
  revocationPending: "The device still works until the relays have the revocation. Keep this device online.",
  revocationConfirmed: "The relays now have the revocation.",
  postNotices: "Do not wait",
  moderation: "Moderation",
  openModeration: "Review",
  /** @type {(requestCount: number, reportCount: number) => string} */
  moderationSummary: (requestCount, reportCount) =>
    [requestCount > 0 && `Requests to join: ${requestCount}`, reportCount > 0 && `Reports: ${reportCount}`]
      .filter(Boolean)
      .join(" · "),
  nothingToReview: "Nothing waits for a decision.",
  needsApproval: "An admin approves each person",
  /** @type {(name: string) => string} */
  joinAwaitsApproval: (name) => `An admin of ${name} has to approve your request.`,
  joinRequests: "Requests to join",
  approve: "Approve",
  decline: "Decline",
  declineAll: "Decline all",
  /** @type {(count: number) => string} */
  declineAllWarning: (count) => `These ${count} people cannot use this invite again.`,
  report: "Report",
  reports: "Reports",
  reason: "Reason (optional)",
  reportInstructions: "Only this feed's admins can read which post you report, and why. They see your name.",
  /** @type {(name: string) => string} */
  reportedBy: (name) => `Reported by ${name}.`,
  dismissReport: "Dismiss report",
  removeAuthor: "Remove author",
  removeAllPosts: "Also remove all of their posts. You can undo this for 7 days.",
  removedMembers: "Removed people",
  noRemovedMembers: "Nobody has been removed.",
  reinstate: "Undo removal",
  /** @type {(name: string, role: string) => string} */
  reinstateWarning: (name, role) =>
    `${name} gets the role ${role}, and the posts that were removed with them come back.`,
  /** @type {(count: number) => string} */
  missingPosts: (count) => `Posts that stay removed, because no reachable relay or device has a copy: ${count}.`,
  contact: "Contact",
  requestInstructions: "They first see a request, which they can accept or decline.",
  sendMessage: "Write privately",
  followPerson: "Follow their personal feed",
  conversation: "Private",
  /** @type {(name: string) => string} */
  conversationEnded: (name) => `${name} has ended this conversation. They get a new message only if they accept it.`,
  requests: "Requests",
  /** @type {(count: number) => string} */
  requestCount: (count) => `Requests: ${count}`,
  requestKinds: {
    /** @type {(feed: string) => string} */
    conversation: (feed) => `From ${feed}. Asks to write to you privately.`,
    /** @type {(feed: string) => string} */
    follow: (feed) => `From ${feed}. Asks to read your personal feed, with its earlier posts.`,
  },
  accept: "Accept",
  block: "Block",
  /** @type {(name: string) => string} */
  blockWarning: (name) =>
    `You get no more requests from ${name}. Your conversation ends, and they lose your personal feed. Their posts in shared feeds stay.`,
  unblock: "Unblock",
  blockedPeople: "Blocked",
  noBlockedPeople: "You have blocked nobody.",
  notifications: "Notifications",
  turnOn: "Turn on",
  turnOff: "Turn off",
  notificationStates: {
    unsupported: "This browser cannot show notifications here. On an iPhone, first add tangle to the home screen.",
    off: "Be told of replies, @mentions and private messages. Muted feeds stay silent, and no text leaves your devices.",
    open: "They are on while this page is open. This browser's push service is not available.",
    push: "They are on. While this page is closed, they come if your community's relays allow this browser's push service.",
  },
  notificationsDenied: "The browser does not allow notifications for this page. Change that in its settings.",
  pushText: "You have a new reply, mention or private message.",
  /** @type {Record<"reply" | "mention" | "message", (name: string) => string>} */
  notificationKinds: {
    reply: (name) => `${name} replied to you`,
    mention: (name) => `${name} mentioned you`,
    message: (name) => `${name} wrote to you`,
  },
  /** @type {(name: string) => string} */
  requestNotification: (name) => `${name} sent you a request`,
  react: "React",
  otherEmoji: "Another emoji",
  pin: "Pin",
  unpin: "Unpin",
  pinned: "Pinned",
  /** @type {(count: number) => string} */
  allPins: (count) => `All ${count}`,
  description: "Description",
  noDescription: "This feed has no description.",
  editFeed: "Change name or description",
  verdicts: {
    valid: "Valid: the author's device and role were in force in everything that this post builds on.",
    held: "Held: an earlier post has not arrived.",
    rejected: "Rejected: the author was not authorized.",
  },
  drawing: "The tangle around this post, oldest first",
  roleChain: "Why the author may post here",
  keyChain: "Why the device acts for the author",
  revocation: "Revocation",
  kinds: {
    identity_root: "created the identity",
    add_key: "added the key",
    revoke_key: "revoked the key",
    identity_merge: "updated the profile",
    feed_root: "created the feed",
    grant: "granted a role to",
    revoke: "revoked a role of",
    key_notice: "announced a revoked device",
    content: "posted",
    merge: "changed a post or merged branches",
  },
};
