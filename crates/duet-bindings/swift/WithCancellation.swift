// Add this file to the module that holds the generated DuetSdk.swift.

/// Runs `call` with a `Cancellation` that is cancelled together with the current task.
public func withCancellation<Value>(_ call: (Cancellation) async throws -> Value) async rethrows -> Value {
    let cancellation = Cancellation()
    return try await withTaskCancellationHandler {
        try await call(cancellation)
    } onCancel: {
        cancellation.cancel()
    }
}
