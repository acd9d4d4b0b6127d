// The API's errors in Chinese, by `cause`, each with its next step. In English the page shows `detail`.

/** @type {Record<string, (parameters: Record<string, string>) => string>} */
export const chineseErrors = {
  // The data directory
  not_initialized: () => "此数据目录中没有身份。请先创建身份。",
  already_initialized: () => "此数据目录中已有身份。请选择另一个目录。",
  data_directory_locked: () => "另一个进程正在使用此数据目录。请先停止它。",
  identity_lost: () => "存储损坏，身份已丢失。请还原备份，或重新配对此设备。",
  missing_key_file: ({ path }) => `找不到密钥文件 ${path}。请还原备份，或重新配对此设备。`,
  invalid_key_file: ({ path }) => `${path} 不是有效的密钥。请从备份还原。`,
  store_of_other_key: () => "存储与此设备的密钥不匹配。请从同一份备份还原两者。",
  file_failed: ({ path }) => `无法读写 ${path}。请检查权限和剩余空间。`,
  write_failed: () => "无法写入磁盘。请释放空间，之后此更改会自动写入。",
  repairing: () => "发现损坏的记录，正在修复。请稍后重试。",
  store_busy: () => "设备正忙。请稍后重试。",
  store_failed: () => "读写磁盘失败。请检查磁盘和剩余空间。",
  // Export files
  not_an_export: () => "这不是 tangle 的导出文件。请选择其他文件。",
  unsupported_export_version: () => "此导出文件来自更新的版本。请升级本程序。",
  truncated_export: () => "导出文件不完整。请重新复制或导出。",
  damaged_export: () => "导出文件已损坏。请重新复制或导出。",
  unreadable_export: () => "无法读取导出文件。请检查路径和权限。",
  unwritable_export: () => "无法写入导出文件。请检查路径、权限和剩余空间。",
  too_many_held_posts: () => "缺少前序消息的消息过多。请先导入更早的消息。",
  // The recovery phrase
  wrong_phrase_length: ({ word_count, expected }) => `恢复短语有 ${word_count} 个词，应为 ${expected} 个。请检查。`,
  unknown_phrase_word: ({ number, closest }) => `恢复短语的第 ${number} 个词有误。请检查是否应为 ${closest}。`,
  wrong_phrase_checksum: () => "恢复短语校验失败。请检查每个词及其顺序。",
  // Feeds and posts
  feed_not_followed: () => "你没有关注此频道。请先加入或关注它。",
  not_a_feed: () => "这不是频道的 ID。请向成员索取频道 ID 或邀请码。",
  too_many_feeds: ({ limit }) => `最多可关注 ${limit} 个频道。请先退出一个。`,
  no_posts: () => "没有可发送的内容。请先输入消息。",
  too_many_posts: ({ limit }) => `一次最多发送 ${limit} 条消息。请分批发送。`,
  body_too_large: ({ limit }) => `消息不能超过 ${limit} 字节。请缩短或拆分。`,
  empty_name: () => "名称不能为空。请输入名称。",
  name_too_long: ({ limit }) => `名称不能超过 ${limit} 字节。请缩短。`,
  idempotency_key_reused: () => "此请求已用于其他内容。请刷新页面后重试。",
  key_revoked: () => "此设备已被撤销，不能再发送。请重新配对或恢复身份。",
  no_grant: () => "你在此频道还没有角色。请联系管理员，或等待同步完成。",
  post_unauthorized: () => "你的角色或此设备的级别不允许此操作。请联系管理员，或换一台设备。",
  unknown_subject: () => "此成员或设备不存在，或已被移除。请刷新列表。",
  malformed_post: () => "请求的内容无效。请刷新页面后重试。",
  // Networks
  invalid_ticket: () => "此代码无效。请完整复制后重试。",
  transport_failed: () => "无法使用网络端口。请检查它是否已被占用。",
  no_relay_addresses: () => "此代码不含中继地址。请向运营者索取新的代码。",
  other_network: () => "此代码属于另一个网络。请为它使用另一个数据目录。",
  invalid_roster: () => "中继列表的签名无效。请联系运营者。",
  // Applications
  unknown_app_key: () => "此设备没有该应用的密钥。请在添加该应用的设备上操作。",
  empty_scope: () => "应用的授权范围为空。请至少选择一个频道。",
  scope_too_large: ({ limit }) => `一个应用最多可使用 ${limit} 个频道。请减少所选的数量。`,
};
