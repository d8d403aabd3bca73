// Closes a phone during a session, and exits with 3 if that is acked. Arguments: DEPLOYMENT STATE_DIRECTORY TOKEN

import duet.sdk.DuetException
import duet.sdk.Phone
import duet.sdk.Rating
import kotlinx.coroutines.CoroutineStart
import kotlinx.coroutines.async
import kotlinx.coroutines.runBlocking
import java.io.File
import kotlin.system.exitProcess

fun main(arguments: Array<String>) {
    val (deployment, stateDirectory, token) = arguments
    val phone = Phone(File(deployment).readText(), stateDirectory)
    phone.setToken(token)
    val ratings = listOf(Rating(3u, 5f))
    runBlocking {
        val session = async(start = CoroutineStart.UNDISPATCHED) { runCatching { phone.runSession(ratings) } }
        phone.close()
        val error = session.await().exceptionOrNull() ?: exitProcess(3)
        check(error is DuetException.Cancelled) { error }
    }
}
