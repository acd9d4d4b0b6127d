export interface DeviceOptions {
  /** The device's directory in the origin-private file system. The default is `tangle`. */
  name?: string;
  /**
   * WebSocket URLs by a relay's `HOST:PORT`. The default is `wss://HOST/tangle/PORT`, and `ws://HOST:PORT` for a page
   * without TLS.
   */
  relayUrls?: Record<string, string>;
}

export interface Device {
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
