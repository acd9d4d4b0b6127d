// Turns a feed's typed posts into a rota. The result depends only on which posts there are, so all members agree on it.
//
//   rota.shift        {date: "2027-03-01", task}
//   rota.signup       {shift: the ID of a rota.shift}
//   rota.withdrawal   {signups: IDs of the author's rota.signup posts}

/** @typedef {{id: string, identity: string, author_name: string, type?: string, data?: Record<string, unknown>}} Post */
/** @typedef {{id: string, date: string, task: string, signups: Post[]}} Shift */

/** @type {(date: unknown) => date is string} */
const isDate = (date) => typeof date === "string" && /^\d{4}-\d\d-\d\d$/.test(date) && !Number.isNaN(Date.parse(date));

/** @param {Post[]} posts Any member can post any data, so each field is checked. Returns the shifts by date. */
export function listShifts(posts) {
  /** @type {Map<unknown, Shift>} */
  const shifts = new Map();
  const withdrawals = new Set();
  for (const { id, identity, type, data: { date, task, signups } = {} } of posts) {
    if (type === "rota.shift" && isDate(date) && typeof task === "string")
      shifts.set(id, { id, date, task, signups: [] });
    if (type === "rota.withdrawal" && Array.isArray(signups))
      for (const signup of signups) if (typeof signup === "string") withdrawals.add(`${identity} ${signup}`);
  }
  for (const post of posts)
    if (post.type === "rota.signup" && !withdrawals.has(`${post.identity} ${post.id}`))
      shifts.get(post.data?.shift)?.signups.push(post);
  return [...shifts.values()].sort((left, right) => `${left.date}${left.id}`.localeCompare(`${right.date}${right.id}`));
}
