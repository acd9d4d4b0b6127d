# daemon_restart_disconnects_page

**Found by** a model that used the page as a new user would.

**Symptom.** After a restart of the daemon, an open page never reconnected.

**Cause.** The port and the token were new at each start.

**Fix.** The daemon prefers its previous port, and keeps a renewal key for as long as its address stays. Before each
request the page sends a challenge, and gets the token encrypted under that key. A lasting token was rejected: a program
that takes the port can serve a page that reads local storage. So the key is only in the page's memory, and changes with
the address, which defeats a relay to the real daemon.

**Test.** The case of this name, and the tests of restarts and of a program that takes the port in
`tests/clients/drafts.test.js`.

**Cost.** One more loopback request for each group of calls. A page that is loaded after a restart still needs `tangle
web`. A stable origin also keeps whatever another program's page has stored there.
