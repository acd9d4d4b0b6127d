# An enrolled relay never started with a mounted configuration file

- **Found by:** A model that tested the operator's tools.
- **Symptom:** It exited with "Device or resource busy" at every start.
- **Cause:** It replaced the file by a rename.
- **Fix:** If that fails, it appends the roster in place.
- **Test:** `tests/cases/operator/enrolment_fails_on_mounted_config.py`.
- **Cost:** A power loss during that append can leave a partial table in such a file. The key before it stays intact.
