# page_omits_refusal_reason

**Found by** a model that used the page as a new user would.

**Symptom.** A closed network's refusal was not shown, and a Chinese banner had an English error.

**Cause.** The page did not read `relay_refusal`, and quoted `relay_error`.

**Fix.** A banner has the refusal. In Chinese, that of a closed network is translated, and `relay_error` is left out.

**Test.** "a closed network's refusal" in `tests/clients/theft.test.js`.

**Cost.** Other refusals have no code in the API, so their reason stays English.
