// Cancels a task in the middle of its session, reopens the phone and finishes the session.
// Arguments: DEPLOYMENT STATE_DIRECTORY TOKEN

import Foundation

let ratings = [Rating(row: 3, value: 5), Rating(row: 17, value: 4)]

func openPhone(uploadDelayMs: UInt32) throws -> Phone {
    let arguments = CommandLine.arguments
    let phone = try Phone(
        deploymentJson: String(contentsOfFile: arguments[1], encoding: .utf8),
        stateDirectory: arguments[2],
        options: PhoneOptions(uploadDelayMs: uploadDelayMs))
    phone.setToken(token: arguments[3])
    return phone
}

/// Returns once the state file is large enough to hold an upload.
func waitForOutbox() async throws {
    while try Data(contentsOf: URL(fileURLWithPath: CommandLine.arguments[2] + "/state")).count < 100_000 {
        try await Task.sleep(for: .milliseconds(20))
    }
}

@main
struct Cancel {
    static func main() async throws {
        let session = Task {
            let phone = try openPhone(uploadDelayMs: 3_600_000)
            return try await withCancellation { try await phone.runSession(ratings: ratings, cancellation: $0) }
        }
        try await waitForOutbox()
        session.cancel()
        guard case .failure(DuetError.Cancelled) = await session.result else { fatalError("expected DuetError.Cancelled") }

        let phone = try openPhone(uploadDelayMs: 0)
        let report = try await phone.runSession(ratings: ratings)
        let tracks = try await phone.recommend(ratings: ratings, candidates: Array(0..<300), count: 5)
        _ = try await phone.refreshCache(ratings: ratings)
        let best = try phone.recommendTracks(count: 10, ratings: ratings)
        let similar = try phone.findSimilarTracks(row: best[0].row, count: 3, excludedRows: [best[1].row])
        print("is_resumed=\(report.isResumed) track_counts=\([tracks.count, best.count, similar.count])")
    }
}
