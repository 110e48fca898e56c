# The installed program looked in its build environment

**Found by** an independent test of `pip install`.

**How it showed.** The loader tried libraries, and OpenSSL its settings, in pip's deleted folder under `/tmp`, which another user could make anew.

**Cause.** The environment's compiler adds its folder to the search path. Conda also writes that folder into the libraries: OpenSSL's settings, modules and
certificates, curl's certificates, Kerberos's plug-ins and libxml2's catalogue.

**Fix.** Installing sets the search path outright, and overwrites the environment's path in every binary file with one under `/proc`, where nobody can make a folder. Turning off
OpenSSL's settings alone would have left the others. `OPENSSL_CONF` and `AWS_CA_BUNDLE` still work.

**Test.** `tests/e2e/usage/test_installed.py`.

**Cost.** A few seconds of installing.
