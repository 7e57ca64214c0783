# A symbolic link led into another user's home directory

**Found by** two independent tests, one against smbd. With the link `../bob` and mode 0755, alice read bob's file.

**Cause.** A link was confined to the share's root, not to the home.

**Fix.** A resolution tracks which start of its path leads to the home, and refuses a link that replaces it. The home can itself be a link.

**Cost.** A link from a home to a common directory in the same share now gives `ACCESS_DENIED`, as in Samba.

**Test.** `test_symbolic_link_stays_in_the_home_directory`.
