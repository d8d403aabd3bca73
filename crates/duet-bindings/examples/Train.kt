// Enrolls a phone, rates, trains and recommends. Arguments: DEPLOYMENT ISSUER_KEY STATE_DIRECTORY

import duet.sdk.Phone
import duet.sdk.Rating
import kotlinx.coroutines.runBlocking
import java.io.File

/** An app sends [publicKey] to its account service. Here the duet command takes that service's part. */
fun requestToken(
    issuerKey: String,
    publicKey: String,
): String {
    val command = listOf("duet", "token", "issue", "--key", issuerKey, "--subject", publicKey, "--device-key", publicKey)
    val process = ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start()
    val token = process.inputReader().readLine()
    check(process.waitFor() == 0) { "duet token issue failed" }
    return token
}

suspend fun trainAndRecommend(phone: Phone) {
    phone.setRatings(listOf(Rating(3u, 5f), Rating(17u, 4f), Rating(42u, 1f)))
    val report = phone.runSession()
    println("upload ${report.ack.uploadId} is in round ${report.ack.round}")

    phone.refreshCache()
    for (track in phone.recommendTracks(count = 5u)) {
        println("track ${track.row}: ${"%.2f".format(track.value)}")
    }
}

fun main(arguments: Array<String>) {
    require(arguments.size == 3) { "expected the arguments DEPLOYMENT ISSUER_KEY STATE_DIRECTORY" }
    val (deployment, issuerKey, stateDirectory) = arguments
    Phone(File(deployment).readText(), stateDirectory).use { phone ->
        phone.setToken(requestToken(issuerKey, phone.getPublicKey()))
        // The calls need a dispatcher, so that they do not resume on the SDK's own threads.
        runBlocking { trainAndRecommend(phone) }
    }
}
