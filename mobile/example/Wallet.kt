// A wallet that buys its first channel with a payment, pays an invoice, and starts again.
// Usage: WalletKt DIR CHAIN_URL HUB_ID HUB_ADDRESS INVOICE
import mobile.Mobile
import mobile.Node

const val TIMEOUT_MS = 120_000

// An app would use classes generated from the proto files, with callBinary. This example needs no library.
fun field(json: String, name: String) = Regex("\"$name\":\\s*\"?([^\",}]*)").find(json)?.groupValues?.get(1)

// A request with an idempotency key is safe to repeat.
fun Node.insist(method: String, request: String): String {
    while (true) {
        try {
            return call(method, request, TIMEOUT_MS)
        } catch (failure: Exception) {
            if (field(failure.message!!, "retryable") != "true") throw failure
            System.err.println(failure.message)
            Thread.sleep(1000)
        }
    }
}

fun main(args: Array<String>) {
    val (dir, chainUrl, hubId, hubAddress, bill) = args
    val words = Mobile.newPhrase() // An app keeps these in the Android Keystore.
    Mobile.create(dir, """{"url": "$chainUrl"}""", words, "")
    fun start() = Mobile.start(dir, "$dir.state", words, "", TIMEOUT_MS)

    var node = start()
    node.insist("ConnectPeer", """{"node_id": "$hubId", "addresses": ["$hubAddress"], "wait": true}""")
    node.insist("WaitCurrent", "")
    val events = node.open("SubscribeEvents", """{"from_start": true}""")
    val purchase = """{"opening_fee_limit_msat": 50000000, "trust_unconfirmed": true}"""
    val invoice = node.insist("CreateInvoice", """{"idempotency_key": "first", "amount_msat": 200000000, "buy_channel": $purchase}""")
    println("Pay " + field(invoice, "text"))
    while ("INVOICE_STATUS_PAID" !in events.next()) continue
    events.close()

    val hash = field(node.insist("PayInvoice", """{"idempotency_key": "tea", "invoice": "$bill"}"""), "payment_hash")
    node.insist("Leave", "")
    node.stop()

    node = start()
    check(field(node.insist("GetPayment", """{"payment_hash": "$hash"}"""), "status") == "PAYMENT_STATUS_SUCCEEDED")
    check(node.callBinary("GetInfo", ByteArray(0), TIMEOUT_MS).isNotEmpty())
    node.stop()
    println("The Kotlin wallet was paid, has paid, and has started again.")
}
