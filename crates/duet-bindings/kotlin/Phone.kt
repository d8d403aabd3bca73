// What UniFFI's Kotlin class lacks. Compile it with the code that is generated with this directory's uniffi.toml.

package duet.sdk

import java.util.concurrent.atomic.AtomicBoolean

typealias PhoneInterface = GeneratedPhoneInterface

/** One device. Concurrent calls run one after another, but a recommendation waits for no session. */
open class Phone : GeneratedPhone {
    private val isClosed = AtomicBoolean(false)

    /** Opens the device whose state is in [stateDirectory], or creates it, and locks that directory. */
    constructor(
        deploymentJson: String,
        stateDirectory: String,
        options: PhoneOptions? = null,
    ) : super(deploymentJson, stateDirectory, options)

    /** Creates an object without a device, for an app's tests. */
    constructor(noHandle: NoHandle) : super(noHandle) {
        isClosed.set(true)
    }

    /**
     * Unlocks the state directory, and makes running calls fail with `Cancelled`. [close] calls this method. The garbage
     * collector does not, so the calls of a collected phone continue.
     */
    override fun destroy() {
        try {
            if (!isClosed.getAndSet(true)) shutDown()
        } finally {
            super.destroy()
        }
    }
}
