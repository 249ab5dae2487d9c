package io.freshet.staging;

import com.google.protobuf.BoolValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UInt64Value;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.UnavailableException;
import io.freshet.staging.wire.AgeQuestion;
import io.freshet.staging.wire.ChangeAge;
import io.freshet.staging.wire.DebtList;
import io.freshet.staging.wire.DebtsQuestion;
import io.freshet.staging.wire.ExportPage;
import io.freshet.staging.wire.ExportQuestion;
import io.freshet.staging.wire.Inquiry;
import io.freshet.staging.wire.InquiryReply;
import io.freshet.staging.wire.LateCopiesReport;
import io.freshet.staging.wire.LetterCount;
import io.freshet.staging.wire.LetterCountQuestion;
import io.freshet.staging.wire.LetterList;
import io.freshet.staging.wire.LetterSources;
import io.freshet.staging.wire.LettersQuestion;
import io.freshet.staging.wire.LinkedQuestion;
import io.freshet.staging.wire.LinksBuiltQuestion;
import io.freshet.staging.wire.MarksQuestion;
import io.freshet.staging.wire.NoticeList;
import io.freshet.staging.wire.NoticesQuestion;
import io.freshet.staging.wire.Pull;
import io.freshet.staging.wire.Pulled;
import io.freshet.staging.wire.RowPage;
import io.freshet.staging.wire.RowsQuestion;
import io.freshet.staging.wire.ScanQuestion;
import io.freshet.staging.wire.Standing;

/** A call that only a shard's leader answers. It travels as the body of an {@link Inquiry}. */
public record Question<Q extends MessageLite, A extends MessageLite>(
    Rpc.Method<Inquiry, InquiryReply> method, Scope scope, Parser<Q> bodies, Parser<A> answers) {

  /** What the sender and the leader must agree on. */
  public enum Scope {
    /** Nothing, so it does not wait for the end of a split. */
    SHARD,
    /** The shard's range. With the answer, the sender's map has every split that it reflects. */
    RANGE,
    /** The range, and that no restore has closed the cluster behind the sender's back. */
    OPEN_RANGE
  }

  /** The last committed sequence. */
  public static final Question<Empty, UInt64Value> HEAD =
      small("head", Scope.SHARD, Empty.parser(), UInt64Value.parser());

  /** The same, once a split that has sealed the shard has ended. */
  public static final Question<Empty, UInt64Value> FENCE =
      small("fence", Scope.RANGE, Empty.parser(), UInt64Value.parser());

  /** The shard's cut, as far as its leader has heard. */
  public static final Question<Empty, UInt64Value> CUT =
      small("cut", Scope.SHARD, Empty.parser(), UInt64Value.parser());

  public static final Question<Empty, Standing> STATUS =
      small("status", Scope.SHARD, Empty.parser(), Standing.parser());
  public static final Question<AgeQuestion, ChangeAge> AGE =
      small("age", Scope.SHARD, AgeQuestion.parser(), ChangeAge.parser());
  public static final Question<RowsQuestion, RowPage> ROWS =
      small("rows", Scope.RANGE, RowsQuestion.parser(), RowPage.parser());
  public static final Question<ScanQuestion, RowPage> SCAN =
      large("scan", Scope.OPEN_RANGE, ScanQuestion.parser(), RowPage.parser());
  public static final Question<ScanQuestion, RowPage> SCAN_WITH_PARENTS =
      large("scan-with-parents", Scope.RANGE, ScanQuestion.parser(), RowPage.parser());
  public static final Question<MarksQuestion, RowPage> SCAN_MARKS =
      large("scan-marks", Scope.RANGE, MarksQuestion.parser(), RowPage.parser());
  public static final Question<ExportQuestion, ExportPage> EXPORT =
      large("export", Scope.OPEN_RANGE, ExportQuestion.parser(), ExportPage.parser());
  public static final Question<DebtsQuestion, DebtList> DEBTS =
      small("debts", Scope.RANGE, DebtsQuestion.parser(), DebtList.parser());
  public static final Question<NoticesQuestion, NoticeList> NOTICES =
      small("notices", Scope.OPEN_RANGE, NoticesQuestion.parser(), NoticeList.parser());

  /** The sequence up to which every change of a parent has reached all its items. */
  public static final Question<Empty, UInt64Value> SPREAD =
      small("spread", Scope.SHARD, Empty.parser(), UInt64Value.parser());

  /** A sequence that covers the answers to the links set up to the one named, or else 0. */
  public static final Question<LinkedQuestion, UInt64Value> LINKED =
      small("linked", Scope.RANGE, LinkedQuestion.parser(), UInt64Value.parser());

  public static final Question<LinksBuiltQuestion, BoolValue> LINKS_BUILT =
      small("links-built", Scope.SHARD, LinksBuiltQuestion.parser(), BoolValue.parser());

  /** The answer is a sequence that covers the copies. */
  public static final Question<LateCopiesReport, UInt64Value> LATE_COPIES =
      small("late-copies", Scope.SHARD, LateCopiesReport.parser(), UInt64Value.parser());

  public static final Question<LettersQuestion, LetterList> LETTERS =
      large("letters", Scope.RANGE, LettersQuestion.parser(), LetterList.parser());
  public static final Question<LetterCountQuestion, LetterCount> LETTER_COUNT =
      small("letter-count", Scope.RANGE, LetterCountQuestion.parser(), LetterCount.parser());
  public static final Question<Empty, LetterSources> LETTER_SOURCES =
      small("letter-sources", Scope.RANGE, Empty.parser(), LetterSources.parser());
  public static final Question<Pull, Pulled> PULL =
      large("pull", Scope.SHARD, Pull.parser(), Pulled.parser());

  Q bodyOf(Inquiry inquiry) {
    return parse(bodies, inquiry.getBody());
  }

  public A answerIn(InquiryReply reply) {
    return parse(answers, reply.getAnswer());
  }

  private <M> M parse(Parser<M> parser, ByteString bytes) {
    CodedInputStream in = bytes.newCodedInput();
    in.enableAliasing(true);
    try {
      return parser.parseFrom(in);
    } catch (InvalidProtocolBufferException e) {
      throw new UnavailableException(method.name() + " was garbled: " + e.getMessage());
    }
  }

  private static <Q extends MessageLite, A extends MessageLite> Question<Q, A> small(
      String name, Scope scope, Parser<Q> bodies, Parser<A> answers) {
    return new Question<>(
        new Rpc.Method<>("staging." + name, Inquiry.parser(), InquiryReply.parser(), false),
        scope,
        bodies,
        answers);
  }

  private static <Q extends MessageLite, A extends MessageLite> Question<Q, A> large(
      String name, Scope scope, Parser<Q> bodies, Parser<A> answers) {
    return new Question<>(
        new Rpc.Method<>("staging." + name, Inquiry.parser(), InquiryReply.parser(), true),
        scope,
        bodies,
        answers);
  }
}
