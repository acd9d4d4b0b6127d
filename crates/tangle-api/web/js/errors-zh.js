// The API's errors in Chinese, by `cause`, each with its next step. In English the page shows `detail`.

/** @type {Record<string, (parameters: Record<string, string>) => string>} */
export const chineseErrors = {
  // Applications
  unknown_app_key: () => "此设备没有该应用的密钥。请在添加该应用的设备上操作。",
  empty_scope: () => "应用的授权范围为空。请至少选择一个频道。",
  scope_too_large: ({ limit }) => `一个应用最多可使用 ${limit} 个频道。请减少所选的数量。`,
};
