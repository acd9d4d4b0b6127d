# Unfinished fixes

Each patch here is an attempt at known issues that has not passed CI. Apply it with `git apply --3way`, test it, and delete it.
