// Runs code in the continuations of unconfined calls, and prints the shortest close() in milliseconds.
// Arguments: DEPLOYMENT STATE_DIRECTORY TOKEN

import duet.sdk.Phone
import duet.sdk.Rating
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.cancelAndJoin
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.yield
import java.io.File
import kotlin.system.measureTimeMillis

fun main(arguments: Array<String>) {
    val (deployment, stateDirectory, token) = arguments
    val closeDurationsMs =
        List(5) {
            runBlocking(Dispatchers.Unconfined) {
                val phone = Phone(File(deployment).readText(), stateDirectory)
                phone.setToken(token)
                phone.recommend(emptyList(), listOf(1u), 1u)
                // This call blocks the SDK's thread, so its result must arrive on another.
                runBlocking { phone.flushOutbox() }
                val session = launch { phone.runSession(listOf(Rating(3u, 5f))) }
                yield()
                session.cancelAndJoin()
                measureTimeMillis { phone.close() }
            }
        }
    println(closeDurationsMs.min())
}
