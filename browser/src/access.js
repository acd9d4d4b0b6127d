// An app's request for a person's feeds.

/** @import { AccessOptions, Device } from "./index.js" */

const RETRY_DELAY_MS = 500;
const LOCKED_CAUSE = "data_directory_locked";
const INITIALIZED_CAUSE = "already_initialized";

/** @type {(device: Pick<Device, "fetch">, options: AccessOptions) => Promise<void>} */
export async function requestAccess(device, { name, network, communityUrl, onRequest, signal }) {
  const body = JSON.stringify({ name, network, community_url: communityUrl });
  /** @param {string} route Returns undefined if the call is to be repeated. */
  const callRoute = async (route) => {
    try {
      const response = await device.fetch(`/v1/identity/${route}`, { method: "POST", body, signal });
      return { status: response.status, ...(await response.json()) };
    } catch (error) {
      // Another tab has taken the device over.
      if (!(error instanceof TypeError)) throw error;
    }
  };
  let shownTicket;
  for (;;) {
    const request = await callRoute("app-request");
    if (request?.cause === INITIALIZED_CAUSE) return;
    if (request && request.status !== 200 && request.cause !== LOCKED_CAUSE) throw new Error(request.detail);
    if (request?.ticket && request.ticket !== shownTicket) {
      shownTicket = request.ticket;
      onRequest({ ticket: request.ticket, link: request.link, code: request.code, qrRows: request.qr_rows });
    }
    // Each wait ends after 30 s. A refusal gives a new request, and another tab may be waiting already.
    const result = await callRoute("app-connection");
    if (result?.status === 200) return;
    if (result?.status === 500 && ![LOCKED_CAUSE, INITIALIZED_CAUSE].includes(result.cause))
      throw new Error(result.detail);
    await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
  }
}
