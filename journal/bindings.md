# Bindings for Kotlin, Swift and C

Wallets are not written in Go, and an app store's binary cannot be relinked as the LGPL asks. So package `phone` alone could not be shipped.

## One call, and not one for each method

gomobile carries only numbers, strings, bytes and pointers to structs of those. It cannot carry the API's messages.

| Option | Verdict |
| --- | --- |
| A wrapper type for each message | About 60 methods to keep in step, twice over with C |
| gRPC on a loopback port | Any other app on the phone could reach it |
| `Call(method, request)`, in JSON or binary protobuf | Chosen. Typed classes come from the proto files, and a new method needs no work |

The waits of package `phone` go through the same call, which keeps the C header at 13 functions. Only an error's text crosses to Java, so that text is the API's `Error` as JSON.

We had planned a callback for events. A stream that the app reads is simpler: no Go thread enters the app's code, a slow reader holds the stream back, and the same three functions
carry backups and exports. C gets numbered handles from a table of our own, since `cgo.Handle` panics on one that has been freed, and an app's threads will race `stop`.

## The LGPL

Only go-ethereum's `common/math` was under it, through the package that compiles libsecp256k1. We compared that package in 1.16.0 and 1.17.10. The library's source is the same. The older one does not
import `common/math`, and lacks two range checks on coordinates. One is in Go code that we never call. The other is in the multiplication wrapper, to which we pass only points that libsecp256k1 has
parsed and serialized. So the module is held at 1.16.0, and a test reads the licence and the file headers of every linked package.

## What is tested

We had neither Android's NDK nor Xcode. gobind's JNI code does run on a desktop JVM, once its files lose their `_android` suffix and get a log macro and an empty `Context` class.
That tests the generated classes, the exceptions and the node inside a JVM. It does not test Android's C library, its seccomp filter or its storage. From reading, that filter kills a process that calls
`statx` before Android 11, so the store's one use of it is left out of Android builds.
