// Makes calls from a coroutine that has no dispatcher. Arguments: DEPLOYMENT STATE_DIRECTORY TOKEN

import duet.sdk.Phone
import java.io.File
import kotlin.concurrent.thread

const val TIMEOUT_MS = 20_000L
const val TIMEOUT_EXIT_CODE = 3

suspend fun main(arguments: Array<String>) {
    val (deployment, stateDirectory, token) = arguments
    Phone(File(deployment).readText(), stateDirectory).use { phone ->
        phone.setToken(token)
        thread(isDaemon = true) {
            Thread.sleep(TIMEOUT_MS)
            Runtime.getRuntime().halt(TIMEOUT_EXIT_CODE)
        }
        phone.recommend(emptyList(), listOf(1u), 1u)
    }
}
