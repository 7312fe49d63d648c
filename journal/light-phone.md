# The light phone
