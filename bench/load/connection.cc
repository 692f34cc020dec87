#include "load/connection.h"

#include <algorithm>

namespace pinkv::bench {
namespace {

// It answers the connection, and not a request.
constexpr std::string_view kConnectionRefusal = "ERR max number of clients reached";

// Whether an error reply guarantees that the command was not executed.
bool IsRefusal(std::string_view error) {
  constexpr std::string_view kCodes[] = {"MOVED",       "ASK",     "TRYAGAIN", "TRYAGAINLATER",
                                         "CLUSTERDOWN", "LOADING", "READONLY", "MASTERDOWN"};
  return std::ranges::count(kCodes, error.substr(0, error.find(' '))) > 0;
}

bool ConfirmsDurability(Durability durability, ReplyView reply) {
  if (durability == Durability::kWait) return reply.integer() >= 1;
  return reply.size() == 2 && reply[0].integer() >= 1 && reply[1].integer() >= 1;
}

}  // namespace

Connection::Connection(ClientContext& context, Endpoint endpoint, std::unique_ptr<Socket> socket,
                       std::function<void(Connection&)> on_progress)
    : context_(context),
      endpoint_(std::move(endpoint)),
      socket_(std::move(socket)),
      on_progress_(std::move(on_progress)),
      needs_readonly_(context.options.reads_from_replicas),
      tasks_(context.runtime) {
  tasks_.Spawn(ReceiveReplies());
}

size_t Connection::GetFreeCapacity() const {
  // The server executes nothing behind a durability command, so sending early only splits batches.
  if (!is_open_ || is_waiting_for_durability_) return 0;
  if (context_.model == ClientModel::kMultiplexing) return SIZE_MAX;
  if (context_.model == ClientModel::kBlocking && !is_idle()) return 0;
  return context_.pipeline_depth - std::min(context_.pipeline_depth, attempts_.size());
}

void Connection::SendRequests(std::deque<Request>& queue) {
  if (is_idle()) last_progress_ = context_.runtime.Now();
  const UnixMillis sent_at = context_.runtime.GetUnixTime();
  std::string& output = context_.buffers.output;
  output.clear();
  bool has_write = false;
  for (size_t count = std::min(queue.size(), GetFreeCapacity()); count > 0; --count) {
    const Request& request = queue.front();
    const bool sends_readonly = std::exchange(needs_readonly_, false);
    if (sends_readonly) AppendRequest(output, {"READONLY"});
    if (request.is_asking) AppendRequest(output, {"ASKING"});
    const Ticket ticket = request.command.keyspace->BeginCommand(request.command, context_.buffers);
    attempts_.push_back({request, ticket, sent_at, context_.runtime.Now(),
                         int{sends_readonly} + int{request.is_asking}});
    has_write |= IsWrite(request.command.action);
    queue.pop_front();
  }
  const Durability durability = has_write ? context_.options.durability : Durability::kNone;
  if (durability == Durability::kWaitAof) AppendRequest(output, {"WAITAOF", "1", "1", "0"});
  if (durability == Durability::kWait) AppendRequest(output, {"WAIT", "1", "0"});
  is_waiting_for_durability_ = durability != Durability::kNone;
  socket_->Send(output);
}

void Connection::Close(const Error& error) {
  if (!std::exchange(is_open_, false)) return;
  RecordProgress();
  context_.observer.RecordConnectionLoss(endpoint_, error);
  for (const UnconfirmedWrite& write : std::exchange(unconfirmed_writes_, {})) {
    FinishAttempt(write.attempt, Outcome::kUnknown, std::nullopt);
  }
  for (const Attempt& attempt : std::exchange(attempts_, {})) {
    FinishAttempt(attempt, Outcome::kUnknown, std::nullopt);
  }
  is_waiting_for_durability_ = false;
  on_progress_(*this);
}

Task<> Connection::ReceiveReplies() {
  while (is_open_) {
    Status status = co_await socket_->Receive();
    if (status && is_open_) status = ProcessInput();
    if (!status) Close(status.error());
  }
}

Status Connection::ProcessInput() {
  RecordProgress();
  const std::string_view input = socket_->input();
  size_t offset = 0;
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<ReplyView> reply, parser_.Parse(input.substr(offset)));
    if (!reply) break;
    if (reply->type() == ReplyType::kError && reply->text() == kConnectionRefusal) {
      return MakeError(ErrorCode::kUnavailable, "{}", kConnectionRefusal);
    }
    if (is_idle()) {
      return MakeError(ErrorCode::kMalformed, "reply {} matches no request", reply->ToString());
    }
    if (attempts_.empty()) {
      ProcessDurabilityReply(*reply);
    } else {
      ProcessReply(*reply, input.substr(offset, parser_.encoded_size()));
    }
    offset += parser_.encoded_size();
  }
  socket_->Consume(offset);
  on_progress_(*this);
  return {};
}

void Connection::ProcessReply(ReplyView reply, std::string_view encoded_reply) {
  Attempt& attempt = attempts_.front();
  // If READONLY or ASKING failed, the command itself is redirected.
  if (attempt.preamble_reply_count-- > 0) return;
  if (reply.type() == ReplyType::kError) {
    const Outcome outcome = IsRefusal(reply.text()) ? Outcome::kRefused : Outcome::kUnknown;
    FinishAttempt(attempt, outcome, std::nullopt, reply.text());
  } else if (is_waiting_for_durability_ && IsWrite(attempt.request.command.action)) {
    unconfirmed_writes_.push_back({attempt, std::string(encoded_reply)});
  } else {
    FinishAttempt(attempt, Outcome::kAcknowledged, reply);
  }
  attempts_.pop_front();
}

void Connection::ProcessDurabilityReply(ReplyView reply) {
  const bool is_durable = ConfirmsDurability(context_.options.durability, reply);
  ReplyParser parser;
  for (const UnconfirmedWrite& write : unconfirmed_writes_) {
    if (is_durable) {
      FinishAttempt(write.attempt, Outcome::kAcknowledged, *parser.Parse(write.encoded_reply));
    } else {
      FinishAttempt(write.attempt, Outcome::kUnknown, std::nullopt,
                    "the durability command returned " + reply.ToString());
    }
  }
  unconfirmed_writes_.clear();
  is_waiting_for_durability_ = false;
}

void Connection::RecordProgress() {
  last_progress_ = context_.runtime.Now();
  last_progress_unix_ = context_.runtime.GetUnixTime();
}

void Connection::FinishAttempt(const Attempt& attempt, Outcome outcome,
                               std::optional<ReplyView> reply, std::string_view error) {
  context_.observer.FinishAttempt(
      {.request = attempt.request,
       .ticket = attempt.ticket,
       .response = {outcome, reply, attempt.sent_at, last_progress_unix_},
       .finished_at = last_progress_,
       .error = error,
       .endpoint = endpoint_});
}

}  // namespace pinkv::bench
