// The app's text in English and Chinese.

const english = {
  title: "Rota",
  notConfigured: "config.json has no network. Ask whoever hosts this app to add the network's ticket.",
  signInLink: "Sign in with tangle",
  signInInstructions: "Or scan this with the phone that has your feeds. Check that it shows this code:",
  pasteInstructions: "On tangle's page, paste this under “Apps”:",
  qrCode: "QR code",
  feed: "Feed",
  noShifts: "No shifts are coming up.",
  nobody: "Nobody yet",
  signUp: "Sign up",
  withdraw: "Withdraw",
  date: "Date",
  task: "Task",
  addShift: "Add a shift",
  signOut: "Sign out",
  signOutWarning: "This deletes the app's key and any changes that are not sent yet. Also revoke the app in tangle.",
  revoked: "This app's access has been revoked. Sign out to ask again.",
  offline: "Offline. Changes are sent when you are back.",
  /** @type {(name: string) => string} */
  signedIn: (name) => `Signed in as ${name}`,
  /** @type {(date: string, task: string) => string} */
  shiftText: (date, task) => `New shift on ${date}: ${task}`,
  /** @type {(date: string, task: string) => string} */
  signupText: (date, task) => `I will take the shift on ${date}: ${task}`,
  /** @type {(date: string, task: string) => string} */
  withdrawalText: (date, task) => `I cannot take the shift on ${date} after all: ${task}`,
};

/** @type {typeof english} */
const chinese = {
  title: "值班表",
  notConfigured: "config.json 中没有网络。请联系托管此应用的人添加网络码。",
  signInLink: "用 tangle 登录",
  signInInstructions: "或用存有你频道的手机扫码，并确认它显示以下核对码：",
  pasteInstructions: "在 tangle 页面的“应用”中粘贴：",
  qrCode: "二维码",
  feed: "频道",
  noShifts: "近期没有班次。",
  nobody: "暂时无人报名",
  signUp: "报名",
  withdraw: "退出",
  date: "日期",
  task: "任务",
  addShift: "添加班次",
  signOut: "退出登录",
  signOutWarning: "这会删除应用的密钥和尚未发出的更改。请同时在 tangle 中撤销此应用。",
  revoked: "此应用的授权已被撤销。退出登录后可以重新请求。",
  offline: "当前离线。更改会在联网后发出。",
  signedIn: (name) => `当前身份：${name}`,
  shiftText: (date, task) => `新班次 ${date}：${task}`,
  signupText: (date, task) => `我来值 ${date} 的班：${task}`,
  withdrawalText: (date, task) => `我不能值 ${date} 的班了：${task}`,
};

export const language = navigator.language.startsWith("zh") ? "zh-CN" : "en";
export const messages = language === "en" ? english : chinese;
