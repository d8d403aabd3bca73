// Uploads a row, fetches it again, and opts out. Arguments: DEPLOYMENT STATE_DIRECTORY TOKEN

import duet.sdk.DuetException
import duet.sdk.ModelRow
import duet.sdk.Phone
import duet.sdk.PhoneOptions
import kotlinx.coroutines.runBlocking
import java.io.File

fun main(arguments: Array<String>) =
    runBlocking {
        val (deployment, stateDirectory, token) = arguments
        Phone(File(deployment).readText(), stateDirectory, PhoneOptions(uploadDelayMs = 0u)).use { phone ->
            phone.setToken(token)
            val updates = listOf(ModelRow(11u, List(68) { lane -> if (lane == 64) 3 else 0 }))
            val (before) = phone.fetchRows(listOf(11u)).rows
            phone.uploadRows(updates)
            val (after) = phone.fetchRows(listOf(11u)).rows
            phone.optOut()
            val isRefused = runCatching { phone.uploadRows(updates) }.exceptionOrNull() is DuetException.OptedOut
            println("change=${after.lanes[64] - before.lanes[64]} is_refused=$isRefused")
        }
    }
