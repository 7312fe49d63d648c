# The payment path
