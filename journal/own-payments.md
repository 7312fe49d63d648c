# A node's own payments, through the API

## The problem

A hub that pays or is paid spent two to three times what a forward costs it, and 40% of a busy phone's CPU was under the HTTP server.
