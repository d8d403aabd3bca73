// Cancels a session, closes the phone and reopens it at once. Arguments: DEPLOYMENT STATE_DIRECTORY TOKEN

import duet.sdk.Phone
import duet.sdk.Rating
import kotlinx.coroutines.delay
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import java.io.File

fun main(arguments: Array<String>) {
    val (deployment, stateDirectory, token) = arguments
    // The one thread of runBlocking reopens the phone before it lets the cancelled call end.
    runBlocking {
        for (index in 0..<150) {
            Phone(File(deployment).readText(), stateDirectory).use { phone ->
                phone.setToken(token)
                val session = launch { phone.runSession(listOf(Rating(3u, 5f))) }
                delay(index % 30 * 2L)
                session.cancel()
            }
        }
    }
}
