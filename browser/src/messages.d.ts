// The messages between the tabs and the worker that runs their device.

/** On the channel `tangle/NAME`. Only the worker that holds the lock of that name listens. */
export type TabMessage = { tab: string } & (
  | { type: "state"; isVisible: boolean }
  | { type: "request"; worker: string; id: number; method: string; path: string; headers: string[]; body: Uint8Array }
  | { type: "read" | "cancel" | "restart"; id: number }
);

/** On the channel `tangle/NAME`, when a worker has got the lock, and when it has answered a change of the network setting. */
export type Announcement = { type: "started" } | { type: "network"; isOnline: boolean };

/** On the channel that the tab's ID names. */
export type WorkerMessage =
  | { type: "ready"; worker: string; isOnline: boolean }
  | { type: "answer"; id: number; error?: string; status?: number; contentType?: string; chunk?: Uint8Array };
