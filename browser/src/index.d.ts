export interface DeviceOptions {
  /** The device's directory in the origin-private file system. The default is `tangle`. */
  name?: string;
  /**
   * WebSocket URLs by a relay's `HOST:PORT`. The default is `wss://HOST/tangle/PORT`, and `ws://HOST:PORT` for a page
   * without TLS.
   */
  relayUrls?: Record<string, string>;
}

export interface AccessOptions {
  /** The app's name. The person sees it in the request, and everyone on the app's posts. */
  name: string;
  /** The ticket of the relay network. */
  network: string;
  /** The origin of the community's browser app. With it, the request has a `link`. */
  communityUrl?: string;
  /** Shows the request. It is called again if the request changes. */
  onRequest(request: AccessRequest): void;
  signal?: AbortSignal;
}

export interface AccessRequest {
  /** For `tangle app approve`, or for pasting under "Apps". */
  ticket: string;
  link: string | null;
  /** The approving device shows it too. */
  code: string;
  /** The QR code of `link`, or else of `ticket`, with `1` for a dark module. Draw it with a margin of four modules. */
  qrRows: string[];
}

export interface Device {
  /**
   * Makes the device an app of a person, with its own key and the feeds that the person picks. It resolves once a person
   * has approved the request, and at once if the device has an identity. It waits through outages and reloads.
   */
  requestAccess(options: AccessOptions): Promise<void>;
  /**
   * Calls the device's HTTP API at `path`, such as `/v1/status`. It needs no token.
   *
   * It rejects with a `TypeError` if the tab that runs the device closes first. The call may have taken effect then.
   */
  fetch(path: string, options?: RequestInit): Promise<Response>;
  /** Deletes the device with its key and posts, for all tabs. Its unsaved posts are lost. */
  erase(): Promise<void>;
  /** Asks the browser never to evict the device's key and posts, and returns whether it agreed. */
  requestPersistence(): Promise<boolean>;
}

/** Starts the device, or connects to the one that another tab runs. */
export function openDevice(options?: DeviceOptions): Promise<Device>;
