// Modal dialogs, forms and the reporting of failed actions.

/** @import { Child } from "./dom.js" */
import { ApiError } from "./api.js";
import { backend } from "./backend.js";
import { html, renderButton, renderIfChanged } from "./dom.js";
import { messages, translateError } from "./i18n.js";
import { StallError, refreshers, requestRefresh } from "./refresh.js";

/** @param {unknown} error */
export function describeError(error) {
  if (error instanceof StallError) return messages.deviceStalled;
  if (error instanceof ApiError && Object.hasOwn(messages.setupErrors, error.code))
    return Reflect.get(messages.setupErrors, error.code);
  if (error instanceof ApiError) return `${messages.failed}: ${translateError(error)}`;
  return backend.isBrowserDevice ? messages.workerFailed(String(error)) : messages.daemonUnreachable;
}

/** @type {(title: string, ...children: Child[]) => HTMLDialogElement} */
export function openDialog(title, ...children) {
  /** @type {HTMLDialogElement} */
  const dialog = html(
    "dialog",
    {
      "aria-label": title,
      onclose: () => {
        dialog.remove();
        void requestRefresh();
      },
    },
    html(
      "header",
      { class: "row" },
      html("h2", { class: "grow truncate" }, title),
      renderButton(messages.close, () => dialog.close(), "quiet"),
    ),
    html("div", { class: "stack" }, ...children),
  );
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/**
 * Returns an element that shows the current result of `load` for as long as it is in the document. It shows
 * `initialData` until the first result.
 * @type {<T>(load: () => Promise<T>, render: (data: T) => Child[], initialData?: T) => HTMLElement}
 */
export function renderLiveSection(load, render, initialData) {
  const section = html("div", { class: "stack" });
  if (initialData) renderIfChanged(section, initialData, () => render(initialData));
  const refresh = async () => {
    if (!section.isConnected) return void refreshers.delete(refresh);
    const data = await load();
    renderIfChanged(section, data, () => render(data));
  };
  // The caller has yet to attach it.
  queueMicrotask(() => {
    refreshers.add(refresh);
    void requestRefresh();
  });
  return section;
}

/** @param {() => Promise<unknown>} action A failure opens a dialog. */
export async function runAction(action) {
  try {
    await action();
  } catch (error) {
    openDialog(messages.failed, html("p", { class: "error", role: "alert" }, describeError(error)));
  }
  void requestRefresh();
}

/**
 * Opens a form that closes once `submit` succeeds. A failure is shown in the form, which keeps its input.
 * @type {(title: string, submitLabel: string, submit: () => Promise<unknown>, ...children: Child[]) => void}
 */
export function openForm(title, submitLabel, submit, ...children) {
  const submitAndClose = () => submit().then(() => dialog.close());
  /** @type {HTMLDialogElement} */
  const dialog = openDialog(title, renderForm(submitLabel, submitAndClose, ...children));
}

/** @type {(submitLabel: string, submit: () => Promise<unknown>, ...children: Child[]) => HTMLFormElement} */
export function renderForm(submitLabel, submit, ...children) {
  const errorText = html("p", { class: "error", role: "alert" });
  const button = html("button", { class: "primary" }, submitLabel);
  /** @param {Event} event */
  const onsubmit = async (event) => {
    event.preventDefault();
    button.disabled = true;
    try {
      await submit();
    } catch (error) {
      errorText.textContent = describeError(error);
    }
    button.disabled = false;
    void requestRefresh();
  };
  return html("form", { class: "stack", onsubmit }, ...children, errorText, button);
}

/** @type {(label: string, warning: string, action: () => Promise<unknown>) => void} */
export function confirmAction(label, warning, action) {
  openForm(label, label, action, html("p", {}, warning));
}
